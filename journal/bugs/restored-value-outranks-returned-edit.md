# `recover` preferred a restored value to a later edit on returned disks

- **ID:** recovery5-1. **Promises:** T6. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** After two restored backups and five returned disks, 7 of 16 records lost a patch.
- **Cause:** Each restore takes the next sequence of the record's chain, so its version can exceed that of a lost edit.
- **Fix:** In a suspended partition, an incomplete member's lower version disputes every conditional write.
- **Test:** `TestReturnedDisksDisputeAHigherRestoredVersion` in internal/harness/simulation; mutation `restored-version-outranks-returned-disks`. The find's reproduction and its control pass.
- **Cost:** A repeated `recover` also leaves those edited records undecided on which an incomplete member merely lags.
- **Failed attempts:** None.
