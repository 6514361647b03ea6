# The agent undid a recovery from returned disks

- **ID:** s1ops-10. **Promises:** T8, T10. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** Seven disks returned during a suspension, and `recover` activated them with one undecided record. The agent marked them as old copies at once, and `settle` failed with `no write quorum`.
- **Cause:** The agent took every undecided record for data that a catch-up may rely on. After a recovery such a record is incomplete, and so no source.
- **Fix:** A server keeps its first position only while it has a recovering partition or record, or unreadable data. Without that position, undecided records make no disk old.
  The evidence is the server's, so it also binds an agent that starts after the recovery.
- **Test:** `TestDisksThatARecoveryHasActivatedAreNotOld`.
- **Cost:** An old disk that one agent has accepted and activated in all partitions is not marked by a later table, even while it has undecided records. No format changes.
