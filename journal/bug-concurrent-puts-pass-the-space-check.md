# Concurrent large writes can still make records unreadable when three disks fill

- **ID:** storage2-4. **Promises:** S9, A6. **Status:** open.
- **Found by:** a model-run tester of the storage fixes.
- **Symptom:** Eight clients wrote 1 MiB values until three disks of 40 MiB were full. One to three records then got 503 until space was freed; release 0.3.0 left 21.
- **Cause:** The Query's check of [disks-5](bug-refused-write-blocks-reads.md) reserves nothing, and the reserve for write-backs, 1% of the log plus 1 MiB, was smaller than the writes in flight.
- **Fix:** None yet. The reserve could cover the 32 MiB of Stores that may await a sync, where the disk is large enough.
- **Test:** `TestDisksThatFillAfterTheQueryLeaveTheRecordReadable` in internal/harness/simulation is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** None yet.
