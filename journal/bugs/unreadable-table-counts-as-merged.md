# A server's unreadable table of positions counted as merged

- **ID:** s1disk-4. **Promises:** A17, B2, B3. **Status:** fixed. **Found by:** a model-run tester of the fixes of old disks and of the archive.
- **Symptom:** Nine restored snapshots served an old value beside a stale agent, while the only current server had read errors on `POSITIONS` for 8 s.
- **Cause:** The agent's round ignored that server's error.
- **Fix:** The agent repeats the round each second while a server reports a storage error and some group has fewer than x active members. Where every group has those, correct active servers have supplied their tables.
- **Tests:** internal/harness/simulation/unreadable_positions_test.go.
- **Cost:** A failing disk or a liar delays the return from a power loss by up to 30 s.
- **The bound:** A liar can report that error forever, so the wait must end (F5). The server then counts as silent, which is [case 2 of KB9](../shared-positions.md#what-remains-of-kb9), and a table that arrives later [fails `status`](late-position-goes-unreported.md).
