# An upgraded agent marks intact disks because of terms that it has raised

- **ID:** s3write-4. **Promises:** F3, F5. **Status:** open. It is new since cde44df9.
- **Found by:** a model-run tester of the fixes of old disks.
- **Symptom:** An agent misses the replacement of seven of 20 disks under cde44df9. After a power loss it starts upgraded, and one server stays down.
  It takes all seven for old copies, and makes them incomplete. About an eighth of the records stay unreadable, even after a current agent has started.
  If the missing server has lost its disk, 63 of 512 partitions need `recover`. If the seven only start late, they are marked too, but their groups recover.
- **Cause:** While the unknown directories wait, the agent sets floors in the groups that have q known disks. `judgeOrder` then counts those members as objectors, and one such group refutes a directory for all of its groups.
  A reinstatement needs all n members. The earlier tests have one group, in which no term can rise meanwhile.
- **Rule:** Compare the terms that the members had at their openings, and count no advance that came after the directory's server had stopped.
- **Test:** `TestStaleReleasedFileLeavesCurrentDisksInServiceInSeveralGroups` in internal/harness/simulation is an expected failure.
