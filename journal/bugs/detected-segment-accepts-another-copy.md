# A detected segment accepts another copy from before a recovery

- **ID:** core13-1. **Promises:** B3, B5, A9. **Status:** fixed.
- **Found by:** a model-run tester of the core. It is a regression of the fix for segment11-1.
- **Symptom:** A server had detected a segment from before a recovery, and was repaired. That segment was then replaced with a longer copy. The server became active with a dropped version, which replaced an acknowledged value once b faulty servers vouched for it.
- **Cause:** `OldSegments` exempted a detected segment by its number, whatever it contained later.
- **Fix:** A detection moves the boundary to the end of the log, with the [fingerprints](old-segment-precedes-recovery-boundary.md) of the replayed values, so that later openings accept only those. `OldSegments` and the boundaries of earlier recoveries are deleted.
- **Test:** `TestSecondCopyOfADetectedSegmentIsDetectedToo` in internal/protocol/replica.
- **Cost:** None.
- **Failed attempts:** None.
