# A write that was in progress through a whole `recover` replaced later edits

- **ID:** KB2. **Promises:** F1, C1. **Status:** fixed.
- **Found by:** an earlier model-run review; a model-run tester then showed it on real processes.
- **Symptom:** A stalled put resumed after a recovery had dropped the version that it had read, and erased a later patch.
- **Cause:** A write kept its version under every new map, although the record had restarted at lower counters.
- **Fix:** The engine sends no Store of a version that was selected in an earlier generation ([generations](../generations.md)).
- **Test:** `TestConditionalWritePausedAcrossARecoveryReplacesNoLaterEdit` and `TestBlindWritePausedAcrossARecoveryReplacesNoLaterEdit` in internal/harness/simulation; mutations `store-ignores-the-generation` and `blind-write-ignores-the-generation`. The find's reproduction and its control pass, with `--accept-data-loss` added to `recover`.
- **Cost:** Such a recovery ends the writes in flight in all partitions with `ErrOutcomeUnknown`. Clients of release 0.3.0 keep the bug for their own calls.
- **Failed attempts:** None.
