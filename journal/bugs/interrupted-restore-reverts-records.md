# An interrupted restore reverted records after a later restore had been verified

- **ID:** backup-1. **Promises:** X6, X7. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** `restore --overwrite` of an old backup got SIGINT, and the newest backup was then restored with equal checksums. The next patch of 126
  to 981 of 4,000 records applied to the old value.
- **Cause:** The signal canceled conditional writes that had proposed. No read shows a proposal, so the second restore skipped those records as
  identical, and their next conditional write completed it.
- **Fix:** Before it skips a record, restore reads the promise register of the next slot. If that slot has a promise, it writes the current value
  again, which excludes or completes the proposal, and then compares again. A dry run lists such a record as `pending`. A signal also lets the writes
  in progress finish.
- **Test:** `TestRestoreLeavesNoEarlierProposalPending` in internal/admin/backup; mutation `restore-leaves-a-proposal`.
  The reproduction and its control pass.
- **Cost:** One more read for each skipped record. A completed proposal is visible until the same restore replaces it. In an outage, the first signal
  takes up to `--timeout`.
- **Failed attempts:** Two designs were rejected on paper. Finishing the writes does not cover SIGKILL. Reading the accepted register misses a
  proposal on few servers, which anti-entropy can complete later; a promise is complete before any proposal is sent.
