# An agent activated old disks although a later position was known

- **IDs:** 0.6 repair-1, 0.6 repair-2, 0.6 repair-3, 0.6 repair-8, 0.6 refused-2. **Promises:** A17, BC3, B2, B3, F2. **Status:** fixed.
- **Found by:** model-run testers of storage and repair, on real processes.
- **Symptom:** Eight servers started from snapshots or former volumes, and reads returned an overwritten value. The running agent had been down since before the snapshots (repair-1, refused-2),
  had never seen those volumes (repair-2), or had failed once to read its file (repair-8). One liar also grew every agent's file by five entries a second (repair-3).
- **Cause:** Each agent judged by its own file alone. It trusted any directory that was not on its unbounded list of replaced ones, and took a read error for a lost file.
- **Fix:** Agents [share their positions through the servers](../shared-positions.md). An unknown directory is old, so each server has one entry of fixed size. A failed read of the file is retried for 30 s.
- **Tests:** internal/harness/simulation/shared_positions_test.go, internal/repair/positions, and `TestFailedReadOfThePositionsIsRetried`.
- **Cost:** See [the decision](../shared-positions.md#what-it-costs).
