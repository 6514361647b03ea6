# `cluster quarantine` removed servers that were added after the backup

- **ID:** admin-14. **Promises:** M8. **Status:** fixed.
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** After a short outage at its start, the command removed two healthy servers as well.
- **Cause:** It derived its target from the old map after a failed refresh. `cluster inventory` had the same mistake.
- **Fix:** Both commands fail unless they have learned the current map.
- **Test:** `TestQuarantineFromAnOldDirectoryDuringAnOutage` and `TestOldDirectoryWithoutServersHandsOutNothing` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** `cluster inventory` needs answers from n-q+b+1 members of every group, so run it before moving most servers.
- **Failed attempts:** None.
