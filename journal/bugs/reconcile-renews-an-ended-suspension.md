# `cluster reconcile` suspended partitions again that a restore had resumed

- **ID:** recovery-lead-4, tools4-13. **Promises:** F5, M9. **Status:** fixed.
- **Found by:** reading, and a model-run tester of the operator's tools.
- **Symptom:** If the epoch that ended a suspension was forked, the merged map refused clients until `recover --accept-data-loss`.
- **Cause:** The merge took the union of both suspensions.
- **Fix:** If both maps follow the same recovery, the one that has resumed later decides.
- **Test:** `TestMergedForkKeepsOnlySuspensionsThatNoMapHasEnded` in internal/cluster.
- **Cost:** None known.
- **Failed attempts:** None.
