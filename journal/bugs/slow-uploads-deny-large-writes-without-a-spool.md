# On nearly full disks, slow uploads make other clients' large writes fail

- **ID:** s3spool-2. **Promises:** F3, F5. **Status:** fixed. No release has the bug.
- **Found by:** a model-run tester of the transport.
- **Symptom:** Three servers of a group had 90 MiB free, and `status` exited with 0. While 24 workstations uploaded values of 4 MB over one link of 60 Mbit/s, 6 of 9 such writes on a fast link exited with 5 after 10 s.
  With 2 GiB free, and in release 0.6.0, all succeeded. Without free inodes, or with a limit of 64 descriptors, such a write took 9 to 12 s.
- **Cause:** Six partly received requests of 4 MB fill `maxLargePartialBytes`. [The spool](../transfer-spool.md) takes only half of the space for new data, and at most a sixteenth of the descriptor limit in files.
  When it is full, `admitPartialFrame` closed the connection of the newest request, however fast its client is.
- **Fix:** Such a request stays in memory, and is charged only for the buffer that its received bytes have needed. Those buffers share 12 MiB, beyond which the oldest loses its connection. A fast request ends before the later slow ones have filled that.
- **Rejected:** Memory for one more frame, with a short timeout. The refused slow clients repeat their requests, so one of them would nearly always hold it.
- **Result:** RESULT
- **Cost:** 12 MiB more memory while the spool is full. A slow upload beyond the budget now uses its link for some time before it loses its connection.
- **Tests:** full_spool_test.go in internal/transport/server. `TestFullSpoolClosesOnlyTheConnectionOfAFurtherLargeRequest` required the refusal of the newest request, which was the bug. It now requires the same bound on the open connections and on the heap.
