# A restore of selected records made a list read as empty

- **Status:** fixed (0.6 refused-3, 0.6 restore-7 and 0.6 restore-18).
- **Found by:** a model-run check of release 0.6.0 (refused-3), and a model-run tester of restore.
- **Symptom:** Each of these exited with 0, and an allergic patient then had no allergies:
  - `--overwrite --key` of one list, from a backup in which that list was empty or its chart vacant.
  - `--overwrite --key` of a `Patient`, after a client had deleted the whole chart.
  - `--allow-incomplete --prefix` of a chart whose list the backup omitted.
- **Cause:** The check of a selection looked only at a selected `Patient` and the backup's readable lists, and exempted a list that a client had deleted.
- **Fix:** `checkSelection` also refuses a list that loses all entries beside the cluster's `Patient`, unless that `Patient` is selected too. It compares the omitted record IDs with those of each selected chart. With `--overwrite`, a deleted list is not exempt.
- **Test:** `TestSelectionDoesNotEmptyTheListOfAKnownPatient`, `TestOverwriteRefusesAPatientWithoutItsDeletedList` and `TestSelectionRefusesAPatientWhoseListTheBackupOmits` in internal/admin/fhirimport.
- **Cost:** Up to two more reads for each selected empty list, and the refusals.
- **Failed attempts:** Refusing every emptied list was rejected. It would also refuse the removal of a client's wrong entry from a list that was rightly empty.
