# An interrupted or refused `recover` made the intact original disks unusable

- **ID:** core2-1. **Promises:** A1, F5, T8. **Status:** fixed.
- **Found by:** a model-run tester of the fixes of `settle` and `recover`.
- **Symptom:** Seven volumes returned after Ctrl-C, and their servers refused every map.
- **Cause:** The minimum epochs applied from their signature on, and no command lowered them.
- **Fix:** Until the suspension ends, an older directory becomes incomplete instead, and discards nothing, so the next run uses its copies. `recover` checks that servers enforce suspensions before it signs one.
- **Test:** `TestOriginalDisksCountAfterAnInterruptedRecover` in internal/harness/simulation; mutation `interrupted-recover-excludes-disks`. The find's reproduction and its control pass.
- **Cost:** Service needs another `recover`. A failed write that is pending on such a disk stays until an agent removes it.
- **Failed attempts:** None.
