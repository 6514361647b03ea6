# A confirmation releases the allergy of another person from an undated export

- **ID:** import6-3. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** An undated export has a second person and an allergy, and a dated one a third person. Confirming the third stores the allergy, with
  exit code 0.
- **Cause:** `recordChanges` compares the new Patient only with the row's ordered version, and then discards the unordered ones.
- **Fix:** It compares the unordered versions too.
- **Test:** `TestConfirmationReleasesNothingOfAnUndatedPerson` in internal/admin/fhirimport; mutation `unordered-person-is-not-superseded`. The find's
  reproduction and its control pass.
- **Cost:** Each resource that was withheld before needs its own resolution.
- **Failed attempts:** None.
