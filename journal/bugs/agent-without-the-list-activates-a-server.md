# An agent that lacked a revocation activated a server without it

- **ID:** keys-lead-9. **Promises:** K6. **Status:** fixed.
- **Found by:** a model, by reading [the fix of keys8-1](activation-without-a-revocation.md). It was reproduced only in the simulator.
- **Symptom:** An agent and a server had both missed a revocation. The server became active while the agent's downloads of the list were still failing. With two lists too large to merge, an agent that had the minority's activated the minority's servers.
- **Cause:** The server's list was compared only with the agent's, and nothing tied the agent's list to those of the catch-up's sources.
- **Fix:** A server sends its revocation version with its summaries, in a field that was 0. A pass ignores a source whose version is neither the target's nor the one that the agent last delivered to it. Enough sources include a correct member of every write quorum.
  Sources of release 0.3.0 send 0 and still count, so the rule is complete only once they are upgraded.
- **Test:** `TestAgentThatLacksARevocationActivatesNoServer` and `TestAgentWithTheListOfAMinorityActivatesNoServer` in internal/harness/simulation; mutation `source-with-another-list-counts`.
- **Cost:** A catch-up waits until enough sources have the target's list. Beside lists that are too large to merge, that takes a repeated `cert revoke`.
- **Failed attempts:** None.
