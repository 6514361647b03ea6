# One segment from before a recovery hides a second one

- **ID:** segment11-1. **Promises:** B5, A9. **Status:** fixed.
- **Found by:** a model-run reader of the fix for simulator-30. It was shown in a unit test, and not on real processes.
- **Symptom:** After a server had detected such a segment and was repaired, another of its segments was replaced with a copy of the same length from before the recovery. The directory opened as complete.
- **Cause:** The detection moved the recovery's boundary to the end of the log, so that the next opening would accept the first segment. That exempted every earlier segment.
- **Fix:** The boundaries stay, and the metadata lists the segments that were detected.
- **Test:** `TestSecondSegmentFromBeforeARecoveryIsDetectedToo` in internal/protocol/replica. `TestUnsavedRecoveryMapLeavesNoBoundary` refutes the reader's other lead: a failed save fails the replica, so its boundary is never written.
- **Cost:** The optional metadata field `OldSegments`, which [the fix of core13-1](detected-segment-accepts-another-copy.md) has replaced.
- **Failed attempts:** None.
