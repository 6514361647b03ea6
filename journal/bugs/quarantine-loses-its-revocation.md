# `cluster quarantine` lost its revocation if the servers answered after 2 s

- **ID:** admin-4. **Promises:** M6, M8. **Status:** fixed.
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** The command exited with 0, and the site's workstation kept writing.
- **Cause:** The servers' list had a higher version and replaced the new one. The command did not check again.
- **Fix:** Hosts [keep the union](revocation-undone.md). At its end the command fails unless a write quorum of every group shows the entries.
- **Test:** `TestQuarantineFromAnOldDirectoryDuringAnOutage` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** One more exchange with the servers.
- **Failed attempts:** None.
