# A disk that was damaged during a suspension kept its server out of service

- **ID:** simulator-2. **Promises:** A1, F5. **Status:** fixed.
- **Found by:** the simulator, in seed 109532425.
- **Symptom:** A server lost a file just after `recover` had read it. It then refused the map that ended the suspension, until its directory was emptied.
- **Cause:** The fix of recovery5-2 refused that map for any incomplete partition with records.
- **Fix:** A server refuses it only for a directory that had complete records when it learned that it had missed the recovery. The metadata lists those partitions until they are activated.
  These are the directories that the minimum epoch refuses after the suspension, so the moment of a disk's return no longer matters. The checks of `restore` and `recover`, and the other protections, still cover every incomplete partition.
- **Test:** `TestDiskThatIsDamagedDuringASuspensionNeedsNoOperator`, `TestDiskThatARecoveryHasReadNeedsNoOperatorAfterDamage` and `TestUnreadCopiesOutlastARestartAndTheSuspension` in internal/harness/simulation; a mutation for each. The seed passes.
- **Cost:** An optional field in the metadata. A returned disk without any complete partition is refilled if the administrator ends the suspension with `--ignore` for its server.
- **Failed attempts:** None. Naming the recovery in the metadata of each participant was rejected on paper, because the damage may destroy that too.
