# Emptied servers delayed the recovery of an intact group

- **ID:** access-2. **Promises:** F5 and F6. **Status:** fixed before any release had it.
- **Found by:** a model-run tester, in the [check of the gateway and access](../independent-check-gateway-and-access.md).
- **Symptom:** All 30 servers of a cluster with 2,048 partitions restarted, 24 of them with empty disks. A group with six intact members served again after 42 s in one run, and not within 60 s in another. Without endorsements it took 4 s.
- **Cause:** The agent asks one group for [endorsements](../agent-endorsements.md) at each poll. It skipped only groups with too many silent members, although an emptied server answers and signs nothing.
- **Fix:** The agent selects a group by what each member reported at its last poll, with the rule by which the restarted server counts the signers. A liar can add candidates, but cannot remove a group whose correct members suffice.
- **Test:** `TestAgentSelectsEndorsersThatHaveTheirData` in internal/repair/remote.
