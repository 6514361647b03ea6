# A rollback to 0.3.0 erases the recovery boundary

- **ID:** core12-4. **Promises:** B3, B5, T7. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** After a `recover` that lost writes, a server ran release 0.3.0 and was upgraded again. Its first segment and index file were then replaced with those of its lost disk. It became active with a dropped version, which replaced an acknowledged value once b faulty servers vouched for it.
- **Cause:** Metadata with `RecoveryBoundaries` had format 1, so 0.3.0 opened it and saved it without that field. The upgrade added a boundary at the log's current end, which exempted every earlier value.
- **Fix:** The metadata has format 2, which 0.3.0 refuses, while it has a recovery boundary, `Returned` or `Unreadable`. Without the last two, the minimum epoch would no longer protect a directory that may have the last copies of writes; that was found by reading.
  `ReadPartitions` occurs only with a boundary, and its loss would only require another `recover`. `BeforeRepair` keeps format 1: every catch-up saves it, so a refusal would prevent the usual rollback, and agents detect no old disk of 0.3.0 anyway.
- **Test:** `TestPreviousReleaseOpensNoMetadataWhoseFieldsItMustKeep` in internal/protocol/replica.
- **Cost:** After such a `recover`, and while it has an old disk or read errors, a server returns to 0.3.0 only with an empty directory.
- **Failed attempts:** None.
