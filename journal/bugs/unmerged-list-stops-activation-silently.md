# No output said why a list that was too large to merge stopped every activation

- **ID:** tools12-7. **Promises:** O1. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** No server became active after a restart. The agent logged only "too few sources replied", and `recover` suggested `--allow-missing-records`.
- **Cause:** The agent logged a poll's error only if the previous poll had succeeded.
- **Fix:** It logs every unusable map or list, with the remedy, and [`recover` refuses](recover-activates-without-a-revocation.md) with the same advice. The outage itself is the [cost of keys8-1](activation-without-a-revocation.md), and lasts until `cert revoke` is repeated.
- **Test:** `TestAgentLogsWhyItActivatesNoServer` in internal/harness/simulation; mutation `agent-hides-a-missing-revocation`.
- **Cost:** One warning every 10 s for each such server. `status` still says only that the agent does not reach it.
- **Failed attempts:** None.
