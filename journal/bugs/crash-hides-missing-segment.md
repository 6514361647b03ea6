# A crash during the start hid a missing last segment

- **ID:** disks-2. **Promises:** S4, A1, B3, F3. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** Six servers without their last segment were killed at their first rename. They then started as `recovering`, and reads returned an old value.
- **Cause:** The new segment reused the missing one's number, and was created before the manifest recorded the loss. The old manifest then listed a valid, empty file.
- **Fix:** A new segment is numbered above every segment that the manifest lists.
- **Test:** `TestMissingLastSegmentIsReportedAfterACrashAtEveryStepOfTheStart` in internal/protocol/replica; mutation `missing-segment-number-is-reused`.
- **Cost:** None known.
- **Failed attempts:** None.
