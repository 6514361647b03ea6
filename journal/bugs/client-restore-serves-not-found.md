# An interrupted restore with a client's configuration answered "not found"

- **Status:** fixed.
- **Found by:** a model-run review of release 0.4.0.
- **Symptom:** A whole backup was restored into an empty cluster with `client.toml`, and the command was killed. The lists that it had not reached read as absent, and `status` exited with 0.
- **Cause:** A suspension needs the administrator's signing key. Without that key, restore silently went on without one.
- **Fix:** The restore of a whole backup needs `admin.toml`. A dry run and a restore of selected records do not.
- **Test:** `TestBackupCommands` in internal/admin/backup.
- **Cost:** A workstation can no longer restore a whole backup into a cluster that has records, which was safe.
- **Failed attempts:** None was built. Refusing only for an empty cluster was rejected, because a client may not list records and so cannot tell.
