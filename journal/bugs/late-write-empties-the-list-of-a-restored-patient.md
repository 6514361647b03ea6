# A late write emptied the list of a restored Patient

- **ID:** late-emptied-list. **Status:** fixed.
- **Found by:** seed 7101133 of `TestNoSequenceOfFaultsGivesAWrongChart`. It was not run on real processes.
- **Symptom:** An undo removes a `Patient`, and is killed while its write that empties the allergies is in flight. `restore --overwrite --key` returns only the `Patient`. The write then lands, and the patient reads as having no allergies.
- **Cause:** Restore refuses a `Patient` beside an empty list that is not selected, but it read that list without deciding its pending writes.
- **Fix:** If the cluster's `Patient` was written and has no entry, the check fences each such list first.
- **Test:** That seed is one of `failedSeeds`.
- **Cost:** One fence for each of those lists.
