# `status` counted an agent that knew no current server

- **ID:** 0.6 cluster-7. **Promises:** O1, O3. **Status:** fixed.
- **Found by:** a model-run tester of cluster operations.
- **Symptom:** An agent was down while all servers were replaced. `status --can-stop-site` then called it safe to stop the other agent, and a
  restarted server stayed `recovering`.
- **Cause:** The agent listed the unreachable servers of its own map, and `status` took every other server for reached.
- **Fix:** The agent also lists the servers that it reaches, and only those count.
- **Test:** `TestAgentMissesTheServersThatItDoesNotReportAsReached` in internal/admin/status.
- **Cost:** The field `reached` in an agent's report. An agent of an earlier release is judged as before.
- **Failed attempts:** None.
