# A partial `recover` and a restart hide old disks

- **ID:** core10-1. **Promises:** B3. **Status:** open.
- **Found by:** a model-run tester of the core. Release 0.3.0 detects no old disk at all.
- **Symptom:** Nine of 14 servers started from snapshots while the agent was down. `recover` activated some partitions, clients wrote, and the nine restarted before the agent returned. Then 7 to 9 of 100 reads were stale, and `status` exited with 0.
- **Cause:** The first Activate of any partition drops `BeforeRepair` for the whole directory, although no agent has compared it. Later writes move the log past the saved position.
- **Fix:** Untried: keep `BeforeRepair` in the manifest while any partition is recovering.
- **Test:** `TestPartialActivationHidesNoOldDisk` in internal/harness/simulation is an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None was made.
