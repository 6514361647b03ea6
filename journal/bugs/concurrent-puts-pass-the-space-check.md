# Concurrent large writes made records unreadable when three disks filled

- **ID:** storage2-4. **Promises:** S9, A6. **Status:** partly fixed.
- **Found by:** a model-run tester of the storage fixes.
- **Symptom:** Eight clients wrote 1 MiB values until three disks of 40 MiB were full. One to three records then got 503 until space was freed; release 0.3.0 left 21.
- **Cause:** The Query's check of [disks-5](refused-write-blocks-reads.md) reserves nothing, and the reserve for write-backs, 1% of the log plus 1 MiB, was smaller than the writes in flight.
- **Fix:** That reserve has another 64 MiB, which holds 32 MiB of writes. A small disk gives at most half of its size.
- **Test:** `TestWriteBacksOfConcurrentWritesFitAfterTheLastQuery` in internal/protocol/replica. `TestDisksThatFillAfterTheQueryLeaveTheRecordReadable` in internal/harness/simulation is expected to fail. The reproduction and its control pass.
- **Cost:** A disk refuses new data up to 64 MiB earlier.
- **Failed attempts:** On paper: a file of reserved space, which the server shortens before a write-back. The other program is still writing, and takes that space first. The append then fails, which takes the whole server out of service instead of one record.
  The zeros ahead of the log cannot be taken, but the index file has none, they hold at most 256 KiB, and a copy-on-write file system allocates again.
- **Still open:** more writes in flight, or another program that fills three disks between a Query and its Stores. Seven of ten members then hold the value, and no further one can store it. A read cannot return the old value, because the other three may be two liars and a slow member of a completed write. It cannot return the new one, because two holders may be liars, who form five replies with the old value for the next read.
