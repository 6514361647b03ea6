# On nearly full disks, slow uploads make other clients' large writes fail

- **ID:** s3spool-2. **Promises:** F3, F5. **Status:** fixed for fast clients. No release has the bug.
- **Found by:** a model-run tester of the transport.
- **Symptom:** Three servers of a group had 90 MiB free, and `status` exited with 0. While 24 workstations uploaded values of 4 MB over one link of 60 Mbit/s, 6 of 9 such writes on a fast link exited with 5 after 10 s.
  With 2 GiB free, and in release 0.6.0, all succeeded. Without free inodes, or with a limit of 64 descriptors, such a write took 9 to 12 s.
- **Cause:** Six partly received requests of 4 MB fill `maxLargePartialBytes`. [The spool](../transfer-spool.md) takes only half of the space for new data, and at most a sixteenth of the descriptor limit in files.
  When it is full, `admitPartialFrame` closed the connection of the newest request, however fast its client is.
- **Fix:** Such a request stays in memory, and is charged only for the buffer that its received bytes have needed. Those buffers share 12 MiB, beyond which the oldest loses its connection. A fast request ends before the later slow ones have filled that.
  The displaced client's ID is then refused at once for a minute, as every request was before.
- **Rejected:** Memory for one more frame, with a short timeout. The refused slow clients repeat their requests, so one of them would nearly always hold it.
- **Failed attempt:** The same fix without that minute. Every repetition of a slow upload then used its link before it was displaced: at 60 Mbit/s none of 24 finished in 170 s, against 9. Closing slow frames after 250 ms did not help at 200 Mbit/s.
- **Result:** 24 workstations with their own certificates, on four shared cores at a load average of about 90. Each column is one run:

  | | 60 Mbit/s, before | After | 200 Mbit/s, before | After |
  |---|---|---|---|---|
  | Three fast writes | 5.5 to 9.6 s | 0.5 s | 2.5 to 8.3 s | 0.6 to 0.9 s |
  | Slow writes that finished in 170 s, or in 75 s at 200 Mbit/s | 5 | 1 | 20 | 20 |

  The slow writes vary much: other runs before the fix had 9 and 24. So the fix may cost them some of their link.
- **Cost:** 12 MiB more memory while the spool is full.
- **What remains:** The slow uploads beyond the budget lose their connections and begin again, so many time out. A fast program that shares their client ID is refused with them. Only disk space or unbounded memory can hold their bytes.
- **Tests:** full_spool_test.go in internal/transport/server. `TestSlowUploadsFinishWithoutASpool` is an expected failure.
