# After the administrator's clock was set back, the older backup counted as the latest

- **ID:** recovery6-5. **Promises:** B3, F4, T7. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** Its restore ended a recovery's suspension, and clients read an old value.
- **Cause:** The fix of recovery5-5 ordered exports by the wall clock.
- **Fix:** Each export takes a number from `last-export.json` at its start. A backup other than the last one ends a suspension only if it is dated after every recorded export.
- **Test:** `TestClockSetbackKeepsTheOrderOfExports` in internal/admin/backup. The find's reproduction and its control pass.
- **Cost:** None known. Exports from different state directories are still compared by their clocks.
- **Failed attempts:** None.
