# A server reports a version that `recover` has dropped

- **ID:** simulator-30. **Promises:** B5, A9, T7. **Status:** fixed.
- **Found by:** the simulator, in seed 131184650 at 76b0fd3.
- **Symptom:** After a recovery, a server's last segment was replaced with that of its lost disk. The server was activated, reported a dropped version as committed, and became a suspect. In a script, b liars and that server made an agent's read return the version. On real processes, reads returned the dropped value once three servers had such a segment.
- **Cause:** A segment's checksums do not name its directory, and the minimum epoch applies only to the manifest. The index file had no entry that contradicted the old segment, so the directory opened as complete.
- **Fix:** The metadata records where the log ended when the directory got a recovery's map. A later value with an earlier epoch makes every partition incomplete. The catch-up then counts none of the server's versions, and discards a partition that has a dropped one.
- **Test:** `TestSegmentFromBeforeARecoveryRevivesNoDroppedVersion` in internal/harness/simulation; `TestSegmentFromBeforeARecoveryMakesTheDirectoryIncomplete` and `TestSurvivorOfRecoveriesStaysComplete` in internal/protocol/replica.
- **Cost:** The optional metadata field `RecoveryBoundary`. Release 0.3.0 [refuses it](rollback-erases-recovery-boundary.md).
- **Failed attempts:** None.
