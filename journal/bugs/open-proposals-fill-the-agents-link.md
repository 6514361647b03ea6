# Lists of open proposals filled an agent's slow link

- **ID:** core4-5. **Promises:** F5, A1, A6. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** With 600 open proposals and a link of 1 Mbit/s, every poll timed out, and the agent activated no server.
- **Cause:** Each Status reply had up to 512 proposals, five times a second, although the agent uses them once per sweep.
- **Fix:** A poll lists two. If it has two, the sweep fetches the whole list, from two servers at a time, and uses the polled ones if that fails.
- **Test:** `TestAgentFetchesManyOpenProposalsOncePerSweep` in internal/harness/simulation; mutation `agent-uses-only-polled-proposals`. The reproduction and its control pass.
- **Cost:** One more request per sweep to each server with several open proposals.
- **Failed attempts:** None.
