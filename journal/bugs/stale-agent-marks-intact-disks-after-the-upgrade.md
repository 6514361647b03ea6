# After the upgrade, a returning agent makes intact disks incomplete

- **IDs:** s1disk-2, s2disk-6, unpolled-refill. **Promises:** A1, F5. **Status:** unpolled-refill is fixed, and so is s2disk-6. s1disk-2 can still need a confirmation. All were new since cde44df9.
- **Found by:** a model-run tester of the fixes of old disks (s1disk-2), another one (s2disk-6), and the model-run developer of shared positions.
- **Symptom:** An agent misses six disk replacements under cde44df9, and first starts again after the upgrade and a power loss. Five intact disks become incomplete.
  The same happened to an upgraded agent that had missed refills by an agent of cde44df9, or by `recover`.
- **Cause:** Every old file loaded with directory number 0, so different directories looked like a fork. And every unknown directory counted as old.
- **Fix:** [Terms order the directories](../directory-order.md), and number 0 means that an entry has no order.
- **Tests:** internal/harness/simulation/unpolled_directories_test.go, `TestUnnumberedEntryNeitherForksNorOutranksAnotherDirectory` and `TestSaveKeepsTheReplacedDirectoriesOfAReleasedFile`.
- **A race that the first fix left:** It marked the disks and relied on their reinstatement, which failed if an agent of cde44df9 raised the terms within about 2 s. The agent now compares the terms before any mark, and follows an agent that has raised them.
  `TestStaleReleasedFileLeavesDisksInServiceWheneverAnotherAgentStarts` shows it.
- **Failed attempt:** Only waiting 2 s for the other agent. That agent then counts the new one, and leaves the advance to it for 2 s, so the race moved.
- **s2disk-6:** The reinstatement also needed all n members, so one lost disk or stopped server kept the group out of service. Now only a member's higher term counts against a directory
  (`TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAMissingMember`). A first version of that rule accepted the last half of ten replaced volumes (`TestReleasedFileShowsVolumesThatWereReplacedInHalves`).
- **One objector:** A member that claimed a higher term, or had an old disk, still got the disks marked, so that the group needed `recover` and a restore. An old disk now merely gives no support, b+1 supporters outvote up to b objectors,
  and a dispute marks nothing (`TestKnownDirectoriesOutvoteAHigherTerm`, `TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAnOldDisk`).
- **What remains:** With an objector and at most b supporters, the group waits for `accept_unordered_disks`, and loses nothing (`TestConfirmationActivatesDisputedDirectories`).
  In the twin run the disks are former volumes, the objector is the only correct witness, and the supporters are the liars. cde44df9 served both runs, one with old data. `TestStaleReleasedFileLeavesCurrentDisksInServiceBesideAHigherTerm` is the expected failure.
- **Failed attempt:** `recover` as the confirmation. It cannot check restarted disks either, so it needs `--allow-missing-records`, and suspends the partitions.
- **Cost:** Beside a missing member, the catch-up of an unknown directory starts 10 s later, once after the upgrade.
