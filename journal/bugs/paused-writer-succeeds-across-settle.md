# A conditional writer that was paused across `settle` succeeded with a value that no read returned

- **ID:** KB6. **Promises:** B3, C1. **Status:** fixed.
- **Found by:** an earlier model-run review; a model-run tester then showed it on real processes.
- **Symptom:** The call exited with 0, and the list lacked its entry.
- **Cause:** The writer resumed at its last Store, and servers acknowledge a version below the one that they have committed.
- **Fix:** A call stops at a new generation of its record, with `ErrOutcomeUnknown` if it has proposed ([generations](../generations.md)).
- **Test:** `TestWriterPausedAcrossSettleDoesNotSucceed` and `TestSettleStopsNoWriterOfAnotherRecord` in internal/harness/simulation; mutations `store-ignores-the-generation` and `generation-stops-every-record`. The find's reproduction and its control pass, with `--accept-data-loss` added to `recover`.
- **Cost:** Clients of release 0.3.0 keep the bug for their own calls.
- **Failed attempts:** None.
