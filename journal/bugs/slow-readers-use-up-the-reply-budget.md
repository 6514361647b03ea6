# Slow readers of one large record made other large records unreadable

- **ID:** s2core-6. **Promises:** F5, PL9. **Status:** fixed. No release had the bug.
- **Found by:** a model-run tester of the core.
- **Symptom:** While 100 workstations with 2 Mbit/s read one record of 1.5 MB, 4 of a fast client's 10 reads of 4 MB missed their 10 s.
- **Cause:** Copies of one value could take a server's whole [budget for large replies](slow-readers-double-a-servers-memory.md), and took whatever became free.
- **Fix:** A large value of which no copy is queued may use 8 MiB more. Slow readers of different values filled those too, so a reply beyond the budget now goes to [the spool](../transfer-spool.md).
- **Test:** `TestSlowReadersOfFewValuesLeaveRoomForAnother` and `TestSlowReadersOfManyValuesLeaveRoomForAnother` in internal/transport/server.
- **Cost:** The total of 48 MiB is the same, so values of 8 to 128 KiB are sure of 8 MiB instead of 16.
  A full spool still refuses replies, which takes 512 of them or 1 GiB on each server of a group.
