# An agent erased original disks that had missed a recovery

- **ID:** core8-3. **Promises:** T6, and the minimum epoch in docs/recovery.md. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Three disks returned after `recover --accept-data-loss`. Two discarded the last copies of 20 records within 3 s.
- **Cause:** The agent made them incomplete as old disks. The minimum epoch exempts a directory without complete records, because damage may have destroyed its map.
- **Fix:** With the mark, a server lists its complete partitions as returned in the metadata. They count as complete for the minimum epoch until they are activated.
- **Test:** `TestOldDisksThatMissedARecoveryKeepTheirCopies` in internal/harness/simulation; mutation `mark-lifts-the-minimum-epoch`. The find's reproduction and its control pass.
- **Cost:** An old or returned disk that a lossy `recover` ignores now refuses its map like any other ignored directory, so the administrator must empty it.
- **Failed attempts:** None. Sparing a server that refuses the map was rejected on paper: an agent with an older map would still mark it.
