# After the upgrade, a returning agent makes intact disks incomplete

- **IDs:** s1disk-2, unpolled-refill. **Promises:** A1, F5. **Status:** unpolled-refill is fixed, and s1disk-2 except beside a silent or lying member. Both were new since cde44df9.
- **Found by:** a model-run tester of the fixes of old disks (s1disk-2), and the model-run developer of shared positions.
- **Symptom:** An agent misses six disk replacements under cde44df9, and first starts again after the upgrade and a power loss. Five intact disks become incomplete.
  The same happened to an upgraded agent that had missed refills by an agent of cde44df9, or by `recover`.
- **Cause:** Every old file loaded with directory number 0, so different directories looked like a fork. And every unknown directory counted as old.
- **Fix:** [Terms order the directories](../directory-order.md), and number 0 means that an entry has no order.
- **Tests:** internal/harness/simulation/unpolled_directories_test.go, `TestUnnumberedEntryNeitherForksNorOutranksAnotherDirectory` and `TestSaveKeepsTheReplacedDirectoriesOfAReleasedFile`.
- **A race that the first fix left:** It marked the disks and relied on their reinstatement, which failed if an agent of cde44df9 raised the terms within about 2 s. The agent now compares the terms before any mark, and follows an agent that has raised them.
  `TestStaleReleasedFileLeavesDisksInServiceWheneverAnotherAgentStarts` shows it.
- **Failed attempt:** Only waiting 2 s for the other agent. That agent then counts the new one, and leaves the advance to it for 2 s, so the race moved.
- **What remains:** Without another agent, one member that is silent, has lost its disk or lies about its term prevents the proof. The disks are then marked, and stay out of service until a silent member returns, or until `recover`.
  In the twin run they are former volumes, and that member has the only higher term of a correct server. cde44df9 served both runs, one with old data. `TestStaleReleasedFileLeavesCurrentDisksInServiceBesideASilentMember` is the expected failure.
- **Cost:** Beside such a member, the catch-up of an unknown directory starts 10 s later, once after the upgrade.
