# A confirmation releases the allergy of another person from an undated export

- **ID:** import6-3. **Promises:** I7, I11. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** An undated export has a second person and an allergy, and a dated one a third person. Confirming the third stores the allergy, with
  exit code 0.
- **Cause:** `recordChanges` compares the new Patient only with the row's ordered version, and then discards the unordered ones.
- **Fix:** None yet.
- **Test:** `TestKnownBugConfirmationReleasesNothingOfAnUndatedPerson` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
