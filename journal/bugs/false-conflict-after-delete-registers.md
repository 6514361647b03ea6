# After `delete-registers`, a request that took effect gets a conflict

- **ID:** 0.6 cluster-11. **Promises:** RQ2. **Status:** fixed.
- **Found by:** a model-run tester of the cluster's commands.
- **Symptom:** A PUT with one ETag and an ID succeeded under release 0.4.0. After the upgrade and `delete-registers`, its copy got 412.
- **Cause:** Only the deleted logs had the request, and the record's table had no horizon for them.
- **Fix:** In such a cluster, a request whose expected chain began before the upgrade gets an unknown outcome, unless the table shows that its ETag was still current afterwards, or that another request replaced it.
- **Test:** `TestRequestFromBeforeRequestTablesGetsNoFalseConflict` in internal/protocol/proposer.
- **Cost:** In clusters from release 0.4.0 or earlier, some true conflicts of requests with IDs become unknown outcomes.
- **What remains:** A chain's time is its writer's. The rule allows that clock to have been a day ahead of the end of the upgrade. Without the time, every conflict with a plain write would be unknown for ever.
- **Failed attempts:** None.
