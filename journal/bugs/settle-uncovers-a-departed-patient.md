# Settle uncovers a departed patient's history

- **ID:** s4ops-8. **Status:** open. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A server missed the undo of a wrong import. After lost disks, `settle` chose its list. The operator restored a backup from before the undo, and then the latest one. Clients then read the departed patient's allergies in the chart's history.
- **Cause:** `checkFollowsDepartures` takes each committed version above the departure's for a later value. A choice is above every version, and the first restore's fence commits it.
- **Rule that would fix it:** Compare a copy's source version or `BackupPosition` with the departure, instead of its own version.
- **Test:** `TestChoiceOfAListFromBeforeADepartureIsWithheld` in internal/records, as an expected failure.
