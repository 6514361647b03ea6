# Rejecting a swapped map lets the next import with that map pass

- **ID:** import6-5. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** After `--keep-stored` of all conflicts, the next allergy enters the other person's chart, with exit code 0.
- **Cause:** `--keep-stored` of `wrong-patient` erases the row's source patient, so no map contradicts that Patient any more.
- **Fix:** A Patient's row keeps its source patient. The flag does not count in a command whose map gives that chart to another patient.
- **Test:** `TestRejectedMapWithholdsTheNextImport` in internal/admin/fhirimport; mutation `rejected-map-is-forgotten`. The find's reproduction and its
  control pass.
- **Cost:** A kept Patient is `wrong-patient` again in each import whose map contradicts it.
- **Failed attempts:** None.
