# A disk that is damaged during a suspension keeps its server out of service

- **ID:** simulator-2. **Promises:** A1, F5. **Status:** open.
- **Found by:** the simulator, in seed 109532425, which still fails.
- **Symptom:** A server lost a file just after `recover` had activated it. It then refused the map that ended the suspension, until its directory was emptied.
- **Cause:** Any incomplete partition with records counts as a returned disk whose copies no recovery has read. That rule, which fixed recovery5-2, cannot tell a directory that the recovery has read.
- **Fix:** None yet. The metadata could name the recovery that has activated the partition, but the damage may destroy that too.
- **Test:** `TestDiskThatIsDamagedDuringASuspensionNeedsNoOperator` in internal/harness/simulation is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** None yet.
