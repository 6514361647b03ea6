# `restore` and `settle` overwrote the last copies on returned disks

- **ID:** recovery5-3. **Promises:** T6. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** A later write vanished from two returned disks, even after a `settle` without a choice.
- **Cause:** Servers refused only an agent's copies.
- **Fix:** Such a partition takes only Stores with a flag that `recover` sets.
- **Test:** `TestReturnedDisksDisputeAHigherRestoredVersion` and `TestRecoverStoresOnAReturnedDisk` in internal/harness/simulation; mutations `restore-overwrites-returned-disks` and `recover-sends-plain-stores`. The find's reproduction and its control pass.
- **Cost:** One bit of a Store in wire revision 4. With more than n-q returned disks, `restore` and `settle` cannot write until `recover` has run.
- **Failed attempts:** None.
