# A returning agent's entries outranked the current directories

- **ID:** s2core-2. **Promises:** A17, B2, B3, A1, F5. **Status:** fixed. **Found by:** a model-run tester of the core.
- **Symptom:** One agent is down while disks are replaced, and the other is revoked before its successor starts. When the first returns, former volumes serve an old value. With only a restart of the servers, five current disks become incomplete.
- **Cause:** The successor ignores the revoked agent's tables, and counts directories from 1. The returning agent's earlier directories then had higher numbers, or equal ones, which forked.
- **Fix:** [Each directory carries a number](../directory-order.md#directories-carry-their-numbers) that follows from its terms. A fork of two directories names neither, so a higher number ends it; the tester had found that by reading.
  Entries of one directory now often have equal numbers, so they merge their replaced directories whatever their numbers.
- **Tests:** internal/harness/simulation/directory_numbers_test.go, `TestHigherNumberEndsAForkOfTwoDirectories` and `TestMergeKeepsAReplacedDirectoryUnlessAnEntryContradictsIt`.
- **Cost:** One request for each directory and agent start, and one file of 21 bytes.
