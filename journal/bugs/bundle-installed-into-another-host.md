# `bundle install` copied the secrets into a server's directory

- **ID:** network-7, backup-10. **Promises:** U6, K7. **Status:** fixed.
- **Found by:** model-run testers of the network and of backups.
- **Symptom:** A gateway's or a repair agent's bundle was installed beside `server.key`, with exit code 0.
- **Cause:** Only files of the same name were compared, and each kind of host has its own names.
- **Fix:** The destination is refused if it has the certificate, key or configuration of another kind.
- **Test:** `TestInstallRefusesTheDirectoryOfAnotherKindOfHost` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
