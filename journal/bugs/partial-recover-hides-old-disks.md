# A partial `recover` and a restart hide old disks

- **ID:** core10-1. **Promises:** B3. **Status:** fixed.
- **Found by:** a model-run tester of the core. Release 0.3.0 detects no old disk at all.
- **Symptom:** Nine of 14 servers started from snapshots while the agent was down. `recover` activated some partitions, clients wrote, and the nine restarted before the agent returned. Then 7 to 9 of 100 reads were stale, and `status` exited with 0.
- **Cause:** The first Activate of any partition or record dropped `BeforeRepair` for the whole directory, although no agent had compared it. Later writes moved the log past the saved position. A command's Stores did that even without an Activate, and so did the partial catch-up of a single old disk if the agent restarted too.
- **Fix:** An agent that finds no old disk says so in its next poll. Without that acceptance, the server saves `BeforeRepair` before its first append, and keeps it until nothing is recovering, undecided or unreadable.
- **Test:** `TestPartialActivationHidesNoOldDisk` and `TestPartialCatchUpHidesNoOldDiskFromTheNextAgentProcess` in internal/harness/simulation; first_position_test.go in internal/protocol/replica.
- **Cost:** The optional field `AcceptedOpeningID` in a Status request of revision 4. A restart can cost two more manifest writes. A server that no agent has accepted refuses writes while it cannot save a manifest.
- **Failed attempts:** None. Keeping the position without regard to an acceptance was rejected: an agent trusts a `BeforeRepair` that it has saved, and a later snapshot would have the same one.
