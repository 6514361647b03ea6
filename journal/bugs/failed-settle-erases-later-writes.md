# The choice of a failed `settle` returned after the rerun and erased later writes

- **ID:** admin-1, tools1-8, tools1-13. **Promises:** B2, B3, B5, T3. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** `settle` stored its choice on three servers and failed. The rerun exited with 0, clients wrote, and the choice replaced their writes when the third server returned.
- **Cause:** The failed run left no trace. The rerun found that a vote decided, and wrote nothing, so clients went on with counters far below the choice.
- **Fix:** `settle` writes only while the signed map suspends the record ([generations](../generations.md)). A run that finds a suspension always writes, above the earlier choice.
- **Test:** `TestWritesOfAFailedSettleDoNotReturnAfterTheRerun` in internal/harness/simulation, with a choice, a deletion, a liar as third holder and a chain fence; mutations `rerun-trusts-the-vote` and `failed-settle-resumes`. The reproductions of all three finds and their controls pass.
- **Cost:** After a failed run the record is unavailable until the rerun. A choice that a failed run of release 0.3.0 left has no suspension, so it is not covered.
- **Failed attempts:** None.
