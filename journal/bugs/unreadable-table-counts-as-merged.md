# A server's unreadable table of positions counts as merged

- **ID:** s1disk-4. **Status:** open. **Found by:** a model-run tester of the fixes of old disks and of the archive.
- **Symptom:** Nine restored snapshots served an old value beside a stale agent, while the only current server had read errors on `POSITIONS` for 8 s.
- **Cause:** The agent's round ignores that server's error.
- **Fix:** None attempted. The round should be repeated, for a bounded time, while a server reports that error.
- **Test:** `TestAgentWaitsForTheTableOfAServerThatAnswers`, an expected failure. It uses a refused request in place of the read error.
