# One call with a short deadline confirmed a map for all calls

- **ID:** keys-lead-8. **Promises:** F4, E7. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools, by reading.
- **Symptom:** After a call with a timeout of 80 ms, a call with the default timeout used an old map, although an agent would have shown the new one within 0.5 s.
- **Cause:** The client's one wait for the agents took the timeout of the latest caller, and its result was shared and saved.
- **Fix:** The shared wait always has 0.5 s. A call with a short timeout stops waiting earlier, but only for itself.
- **Test:** `TestShortDeadlineShortensOnlyItsOwnWaitForAgents` in internal/coordinator.
- **Cost:** While an agent is silent, commands with a timeout under 2 s may end before the confirmation is saved, so each waits a quarter of its timeout.
- **Failed attempts:** None.
