# An overwrite uncovers a patient who has left a chart

- **ID:** s4erase-6. **Status:** fixed. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** After an undo, `restore --overwrite --key` stored the chart's list from before it, and a second one replaced that with the latest backup's. Clients then read the departed patient's allergy in the chart's history.
- **Cause:** `applyOverwrite` clears the copy's `BackupPosition`, and `mayCopyEarlierValue` withholds only a copy that has one.
- **Fix:** A restored copy is withheld unless its position proves that it has followed the departure.
- **Test:** `TestOverwriteWithAListFromBeforeADepartureIsWithheld` in internal/admin/fhirimport.
- **Cost:** In a list with a departure, the history also withholds an overwrite from a later backup, and a copy from another cluster. `revert` does not return to such a copy.
