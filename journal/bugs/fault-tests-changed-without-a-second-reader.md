# Fault tests were changed without a second reader

- **ID:** 0.6 listed-45, listed-46, listed-47. **Status:** fixed.
- **Found by:** a model-run reading of the journal and the commits of release 0.6.0.
- **Symptom:** Tests of `revert` and the archive had changed after the last review (listed-45). The tests of the upgrade, and the deleted ones of the old protocol, had never been reviewed (listed-46). Several checkers and models had been reviewed and left weaker (listed-47).
- **Cause:** Tests changed with the product, or after a failure, and no review followed.
- **Fix:** Later readers gave [each a verdict](../changed-fault-tests.md#restorations-of-listed-43-to-listed-48), and restored the strict forms that are still right.
- **Test:** Among others, `TestUpgradeFinishesWhileServersAreKilled`, `TestBatchTakesNoPatchAfter250Milliseconds` and `TestWriteWithoutAnEntryExplainsNoReadBeforeItsCall`.
- **Blocked charts:** Import's fuzzer, a script outside the repository, had exempted them. `TestImportChangesNoEntryOfABlockedChart` checks their entries and marks through the commands.
