# Rejecting a swapped map lets the next import with that map pass

- **ID:** import6-5. **Promises:** I7. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** After `--keep-stored` of all conflicts, the next allergy enters the other person's chart, with exit code 0.
- **Cause:** `--keep-stored` of `wrong-patient` erases the row's source patient, so no map contradicts that Patient any more.
- **Fix:** None yet.
- **Test:** `TestKnownBugRejectedMapWithholdsTheNextImport` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
