# Settle uncovers a departed patient's history

- **ID:** s4ops-8. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A server missed the undo of a wrong import. After lost disks, `settle` chose its list. The operator restored a backup from before the undo, and then the latest one. Clients then read the departed patient's allergies in the chart's history.
- **Cause:** `checkFollowsDepartures` takes each committed version above the departure's for a later value. A choice is above every version, and the first restore's fence commits it.
- **Fix:** `mayCopyEarlierValue` withholds a choice whose source version precedes the departure or is a later blind write, and a restored copy whose `BackupPosition` precedes the departure.
- **Test:** `TestChoiceOfAListFromBeforeADepartureIsWithheld` and `TestCopyOfAListIsServedOnlyIfItsSourceHasFollowedTheDeparture` in internal/records.
- **Cost:** A chosen blind write is withheld even if it has followed the departure. The rule needs no further request.
- **Not examined:** Whether the later erasure of that patient destroys such a choice, which only the administrator reads.
