# A server reports a version that `recover` has dropped

- **ID:** simulator-30. **Promises:** A9, T7. **Status:** open.
- **Found by:** the simulator, in seed 131184650 at 76b0fd3.
- **Symptom:** After a recovery, a fault replaced one of a server's segments. The server was activated, reported the dropped version as committed, and became a suspect.
- **Cause:** Probably the segment is from before the recovery, and the catch-up keeps its version. Nobody has checked whether that server and a liar can make a read return it.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
