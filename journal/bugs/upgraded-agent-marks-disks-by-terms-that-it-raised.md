# An upgraded agent marks intact disks because of terms that it has raised

- **ID:** s3write-4. **Promises:** F3, F5. **Status:** fixed. The rest ended when [the vote was deleted](../directory-order.md#the-vote-was-deleted). It is new since cde44df9.
- **Found by:** a model-run tester of the fixes of old disks.
- **Symptom:** An agent misses the replacement of seven of 20 disks under cde44df9. After a power loss it starts upgraded, and one server stays down.
  It takes all seven for old copies, and makes them incomplete. About an eighth of the records stay unreadable, even after a current agent has started.
  If the missing server has lost its disk, 63 of 512 partitions need `recover`. If the seven only start late, they are marked too, but their groups recover.
- **Cause:** While the unknown directories wait, the agent sets floors in the groups that have q known disks. `judgeOrder` then counts those members as objectors, and one such group refutes a directory for all of its groups.
  A reinstatement needs all n members. The earlier tests have one group, in which no term can rise meanwhile.
- **Fix:** The agent keeps the first term that each member has reported in its current run, and compares that. The floor of a directory in the old file precedes the agent's start, so no later advance is evidence.
  A server that has had an old disk counts with its current term, because its first one would support an earlier directory.
- **Rejected:** The terms of the members' openings. A member that has run since before the replacement would no longer object, and returned volumes would be served.
- **Cost:** No request. An agent keeps one more term report for each member of each partition.
- **What remains:** The first terms are in memory. If the agent or more than b members of a group restart while the directories wait, or another stale agent was earlier, the raised terms object again.
  Nothing that a server stores tells such an advance from a replacement's floor.
- **Tests:** `TestStaleReleasedFileLeavesCurrentDisksInServiceInSeveralGroups` and `TestReleasedFileShowsLateSnapshotsInSeveralGroups` in internal/harness/simulation.
  `TestStaleReleasedFileLeavesCurrentDisksInServiceAfterTheAgentsRestart` is an expected failure.
