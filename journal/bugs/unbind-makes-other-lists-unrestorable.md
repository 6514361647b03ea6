# An unbind makes the chart's other lists unrestorable

- **ID:** s2import-11. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** South has only an order in a chart, and is unbound after the backup. A client empties the allergies of north and of a clinician. `restore --overwrite` exits with 1 with `--key`, with `--prefix` and without them, also after north's next import. Release 0.6.0 restored the list.
- **Cause:** `hasOtherOccupant` in `fhirimport/restore_vacated_lists.go` counts the entries of a patient who has stayed as another person's.
- **Fix:** If another patient of the backup is still bound, and its source has an entry in the chart's `Patient` record, restore skips only that record and the lists in which the backup's ledger has a row of the patient who left. The check for a reassigned chart still follows.
- **Test:** `TestOverwriteSkipsOnlyTheListsOfThePatientThatHasLeftASharedChart`.
- **Cost:** `--overwrite` keeps the list types of each of the backup's patients in memory.
- **Limit:** The whole chart is still skipped if the backup has overlapped an import of the source whose patient left, because its ledger may then lack an entry.
