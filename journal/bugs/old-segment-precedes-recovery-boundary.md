# An old segment before the recovery boundary revives a dropped version

- **ID:** core12-4b. **Promises:** B3, B5, T7. **Status:** fixed.
- **Found by:** a lead of a model-run tester of the core, which the fixer of core12-4 reproduced on real processes.
- **Symptom:** A server took part in a `recover` with a long log. Its segment and index file were then replaced with the shorter ones of another of its directories. It became active with a dropped version, which replaced an acknowledged value once b faulty servers vouched for it.
- **Cause:** The boundary exempted every value before it, because those may have an earlier epoch.
- **Fix:** The server syncs its log at the boundary, and saves a fingerprint of each segment's values. Another fingerprint at an opening makes every partition incomplete. A segment is exempt while it has an unreadable tail, and for good if it had one at the boundary or at an activation.
- **Test:** `TestOldSegmentBeforeTheBoundaryMakesTheDirectoryIncomplete` in internal/protocol/replica. `TestUnreadableTailIsNoOldSegment`, `TestPowerLossAfterARecoveryMapLeavesTheDirectoryComplete` and `TestCompactionAfterARecoveryLeavesTheDirectoryComplete` exclude false reports.
- **Cost:** One more sync for each recovery, and about 26 bytes of metadata for each segment at the last one.
- **Failed attempts:** None.
