# A storage failure at the agent's last poll hid old disks

- **ID:** storage-lead-3. **Promises:** B3, A1. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** Eight failed servers returned to snapshots from their last start, repaired their logs and restarted while the agent was down. The agent activated them without an acknowledged write.
- **Cause:** A failed server reported the position of its first start again, long after its activation. The agent saved it as accepted, and the snapshot had the same one.
- **Fix:** The server forgets that position once it is activated and no manifest has it.
- **Test:** `TestStorageFailureAtTheLastPollHidesNoOldDisk` in internal/harness/simulation; mutation `activation-keeps-the-position-before-a-repair`.
- **Cost:** None known.
- **Failed attempts:** None.
