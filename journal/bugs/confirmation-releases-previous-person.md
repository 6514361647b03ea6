# Confirming one person applied the withheld changes of another

- **ID:** import5-4. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The chart lost its allergy and got the other's.
- **Cause:** A dispute ended only in an undisputed run, and not when the disputed person changed.
- **Fix:** The Patient's row records that run. What earlier runs stated needs its own resolution.
- **Test:** `TestConfirmationReleasesNothingOfThePreviousDisputedPerson` in internal/admin/fhirimport; mutation `confirmation-releases-the-previous-person`.
  The find's reproduction and its control pass.
- **Cost:** The ledger has one more field.
- **Failed attempts:** None.
