# Slow readers of one large record made other large records unreadable

- **ID:** s2core-6. **Promises:** F5, PL9. **Status:** fixed for the readers of a few records, and open for those of many. No release had the bug.
- **Found by:** a model-run tester of the core.
- **Symptom:** While 100 workstations with 2 Mbit/s read one record of 1.5 MB, 4 of a fast client's 10 reads of 4 MB missed their 10 s.
- **Cause:** Copies of one value could take a server's whole [budget for large replies](slow-readers-double-a-servers-memory.md), and took whatever became free.
- **Fix:** A large value of which no copy is queued may use 8 MiB more.
- **Test:** `TestSlowReadersOfFewValuesLeaveRoomForAnother` in internal/transport/server. `TestSlowReadersOfManyValuesLeaveRoomForAnother` is an expected failure.
- **Cost:** The total of 48 MiB is the same, so values of 8 to 128 KiB are sure of 8 MiB instead of 16.
- **What remains:** Slow readers of different values fill the further 8 MiB too. A reserve for fast connections was not tried, because a server knows nothing of a new connection's speed, and an idle client's large read opens one.
  Replies that are read from the disk as they are sent would need no budget.
