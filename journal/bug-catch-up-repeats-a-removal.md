# A catch-up repeats a `Remove` without end

- **ID:** simulator-33. **Promises:** A1, M2. **Status:** open.
- **Found by:** the simulator, in seed 130310275 with `--patches` at 738b4c0.
- **Symptom:** A former liar restarts with versions that `recover` has dropped. It stays recovering, and a membership change waits for it.
- **Cause:** Probably that `discardCopyAhead` names a version that the server holds as pending, not its committed one. Nobody has checked whether a server that never lied can reach this state.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
