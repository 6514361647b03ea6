# On nearly full disks, slow uploads make other clients' large writes fail

- **ID:** s3spool-2. **Promises:** F3, F5. **Status:** open. No release has the bug.
- **Found by:** a model-run tester of the transport.
- **Symptom:** Three servers of a group had 90 MiB free, and `status` exited with 0. While 24 workstations uploaded values of 4 MB over one link of 60 Mbit/s, 6 of 9 such writes on a fast link exited with 5 after 10 s.
  With 2 GiB free, and in release 0.6.0, all succeeded. Without free inodes, or with a limit of 64 descriptors, such a write took 9 to 12 s.
- **Cause:** Six partly received requests of 4 MB fill `maxLargePartialBytes`. [The spool](../transfer-spool.md) takes only half of the space for new data, and at most a sixteenth of the descriptor limit in files.
  When it is full, `admitPartialFrame` closes the connection of the newest request, however fast its client is.
- **Rule that would fix it:** While a server accepts a value of some size, slow uploads must not deny it to a fast client. For example, keep memory for one more frame, which loses it unless it arrives within a short time.
- **Test:** `TestSlowUploadsLeaveRoomForAFastOneWithoutASpool` in internal/transport/server is an expected failure.
