# The undo of a confirmation had no effect after a later export

- **ID:** import8-7. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** The undo exited with 0, and the other person's new allergies went on entering the chart.
- **Cause:** An undo skips a row that a later run has stated, so `Row.Person` stayed.
- **Fix:** `checkRestatedPatient` refuses the undo before it changes a list, and names the later run.
- **Test:** `TestUndoOfARestatedConfirmationIsRefused` in internal/admin/fhirimport. The mutations are in
  internal/harness/mutation/import_recorded_person.go.
- **Cost:** The later runs must be undone first.
- **Failed attempts:** None.
