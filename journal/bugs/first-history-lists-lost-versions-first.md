# A client's first history after a recovery lists the lost versions first

- **ID:** s4erase-3. **Status:** fixed. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** After lost disks and a restore, a workstation's first command was `history`. It listed the lost version above the current one. The same command was correct when repeated.
- **Cause:** `ReadHistory` takes the generation from the client's map before the read that fetches the recovery's map.
- **Fix:** `readHistory` takes the generation after `readRecord`.
- **Test:** `TestFirstHistoryAfterARecoveryBeginsWithTheCurrentVersion` in test/e2e.
- **Cost:** None.
