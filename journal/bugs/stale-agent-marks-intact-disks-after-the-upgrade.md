# After the upgrade, a returning agent makes intact disks incomplete

- **IDs:** s1disk-2, unpolled-refill. **Promises:** A1, F5. **Status:** unpolled-refill is fixed, and s1disk-2 except in one race. Both were new since cde44df9.
- **Found by:** a model-run tester of the fixes of old disks (s1disk-2), and the model-run developer of shared positions.
- **Symptom:** An agent misses six disk replacements under cde44df9, and first starts again after the upgrade and a power loss. Five intact disks become incomplete.
  The same happened to an upgraded agent that had missed refills by an agent of cde44df9, or by `recover`.
- **Cause:** Every old file loaded with directory number 0, so different directories looked like a fork. And every unknown directory counted as old.
- **Fix:** [Terms order the directories](../directory-order.md), and number 0 means that an entry has no order.
- **Tests:** internal/harness/simulation/unpolled_directories_test.go, `TestUnnumberedEntryNeitherForksNorOutranksAnotherDirectory` and `TestSaveKeepsTheReplacedDirectoriesOfAReleasedFile`.
- **What remains:** A stale file has no term, so its agent marks the disks and relies on their reinstatement. That fails if an agent of cde44df9 has raised the terms since the restart, and has not activated the disks yet, which takes about 2 s.
  `TestStaleReleasedFileLeavesDisksInServiceThatAnotherAgentIsCatchingUp` is the expected failure. Following the other agent once a floor exists was rejected on paper: its advance can still fall between that check and the mark.
