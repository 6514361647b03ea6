# After a short outage, retired servers deceived a client that could reach an agent

- **ID:** keys6-1. **Promises:** B4, N13. **Status:** fixed.
- **Found by:** a model-run tester of [the confirmation of the map](retired-servers-confirm-an-old-map.md).
- **Symptom:** The network returned 0.2 to 1.5 s after a read had started. Ten retired servers confirmed the old map, and the read returned their forgery. One server that answered during a longer outage had the same effect.
- **Cause:** A request to the agents that failed during the outage counted as their chance to show a newer map.
- **Fix:** An answer counts toward a write quorum only after a request to each agent that started later has ended or timed out. The special case for a late first answer is deleted.
- **Test:** `TestAgentPrecedesRetiredServersWhenTheNetworkReturns` in internal/coordinator, with 80 schedules; mutation `agents-are-asked-only-before-the-quorum`. The reproduction and its control pass.
- **Cost:** One more request to each agent if the quorum answers first. With silent agents, the 0.5 s start at the quorum's answer, and can recur for a group that answers later.
- **Failed attempts:** Renewing the agents' time only if the first answered exchange had started late missed early exchanges and their repetitions.
