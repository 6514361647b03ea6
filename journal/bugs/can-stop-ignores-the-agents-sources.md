# `status` accepted agents that reached a server but not its sources

- **ID:** admin-13. **Promises:** O1, O3. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Each of two agents reached five servers. `--can-stop` approved, and the restarted server was never activated.
- **Cause:** The check asked only whether some agent reaches the server.
- **Fix:** One agent must reach the server and x+1 members of each of its groups.
- **Test:** `TestOneAgentMustReachAServerAndItsSources` in internal/admin/status. The reproduction on real processes and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
