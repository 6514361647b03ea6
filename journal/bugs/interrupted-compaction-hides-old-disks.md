# An interrupted compaction hid old disks from the agent

- **ID:** storage-lead-2. **Promises:** B3, A1. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** Eight servers started from snapshots while the agent was down, compacted a segment and restarted. The agent activated them without an acknowledged write.
- **Cause:** Compaction appends its copies before it saves a manifest, so the log passed the saved position before the position of the first start was durable.
- **Fix:** A compaction first saves that position.
- **Test:** `TestInterruptedCompactionHidesNoOldDisk` in internal/harness/simulation; mutation `compaction-precedes-the-first-position`.
- **Cost:** One manifest write, if a compaction precedes the first activation.
- **Failed attempts:** None.
