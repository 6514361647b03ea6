# An agent that was paused across `recover` stored versions that the recovery had dropped

- **ID:** none; it was a lead. **Promises:** T7. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** After the agent resumed, a server held a dropped version. No wrong read was shown.
- **Cause:** A catch-up stores the result of its read without a time limit, and the map was still the same.
- **Fix:** `recover` signs new epochs ([generations](../generations.md)), and servers refuse a Store that names an older map.
- **Test:** `TestAgentPausedAcrossARecoveryStoresNothing` in internal/harness/simulation. The tester's script with two liars and its control pass; nobody has seen that script fail.
- **Cost:** None known.
- **Failed attempts:** None.
