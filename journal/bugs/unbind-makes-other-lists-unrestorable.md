# An unbind makes the chart's other lists unrestorable

- **ID:** s2import-11. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** South has only an order in a chart, and is unbound after the backup. A client empties the allergies of north and of a clinician. `restore --overwrite` exits with 1 with `--key`, with `--prefix` and without them, also after north's next import. Release 0.6.0 restored the list.
- **Cause:** `hasOtherOccupant` in `fhirimport/restore_vacated_lists.go` counts the entries of a patient who has stayed as another person's.
- **Proposed rule:** If a patient of the backup is still bound and the chart was not reassigned, skip only the lists that have entries of the one who left.
- **Test:** `TestKnownBugUnbindMakesTheListsOfOtherSourcesUnrestorable`.
