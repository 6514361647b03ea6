# Agents saved no position of a server with lasting read errors

- **ID:** storage-lead-4. **Promises:** B3, A1. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** Eight servers served one partition while another kept unreadable data. They returned to snapshots from that time, and the agent activated them without an acknowledged write.
- **Cause:** The fix of core4-2 kept only the position from before the errors, to compare the log's end with it later.
- **Fix:** The agent also saves the latest position, under a second key.
- **Test:** `TestLastingReadErrorsHideNoOldDisk` in internal/harness/simulation; mutation `read-errors-freeze-the-saved-position`.
- **Cost:** One more entry in `disk-positions` for such a server.
- **Failed attempts:** None.
