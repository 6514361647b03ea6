# An overwrite uncovers a patient who has left a chart

- **ID:** s4erase-6. **Status:** open. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** After an undo, `restore --overwrite --key` stored the chart's list from before it, and a second one replaced that with the latest backup's. Clients then read the departed patient's allergy in the chart's history.
- **Cause:** `applyOverwrite` clears the copy's `BackupPosition`, and `mayCopyEarlierValue` withholds only a copy that has one.
- **Rule that would fix it:** Withhold a restored copy unless its position proves that it has followed the departure.
- **Test:** `TestOverwriteWithAListFromBeforeADepartureIsWithheld` in internal/admin/fhirimport, as an expected failure.
