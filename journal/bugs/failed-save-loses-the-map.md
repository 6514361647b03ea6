# After one failed save, a client never saved its new map

- **ID:** tools1-18. **Promises:** K3. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A gateway's state directory was full for a while. After a clean exit 90 s later, it still had the older map.
- **Cause:** `Save` cleared its flag before it wrote.
- **Fix:** The flag follows the result of each write, so every poll and the exit repeat it.
- **Test:** `TestFailedSaveIsRepeated` in internal/cluster.
- **Cost:** None known.
- **Failed attempts:** None.
