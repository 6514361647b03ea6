# A patch that outlasted `recover` applied twice, and a write that took effect reported a conflict

- **ID:** KB1. **Promises:** C2, C4, P1. **Status:** fixed.
- **Found by:** an earlier model-run review; a model-run tester then showed it on real processes.
- **Symptom:** A suspended client resumed after a recovery, and added its entry a second time.
- **Cause:** The call took its absence from a log that began after the recovery for proof that it had lost. Only a wait of 11 s guarded against that.
- **Fix:** `recover` signs a new generation before it may lose a write ([generations](../generations.md)). A call fails at the first read or write in a later generation, and no writer applies an announcement of another one.
- **Test:** `TestPatchPausedAcrossARecoveryAppliesOnce` and `TestWriteThatTookEffectReportsNoConflictAfterARecovery` in internal/harness/simulation; mutations `recover-keeps-the-generation`, `read-ignores-the-generation` and `batch-ignores-the-generation`. The find's reproduction and its control pass.
- **Cost:** Import and restore read a record once more per write if its generation is not 0. Clients of release 0.3.0 keep the bug for their own calls.
- **Failed attempts:** None.
