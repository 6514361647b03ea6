# Exports were encrypted under the value key that a rotation had replaced

- **ID:** backup-11 = network-6, tools1-10. **Promises:** X4, K11. **Status:** fixed.
- **Found by:** model-run testers of backup and of the network.
- **Symptom:** After the administrator's secrets file was replaced by a client's copy, the secrets from before the rotation read a later backup.
- **Cause:** The file key was sealed under the secrets file's `active_value_key`, whereas records use the key that the signed map names.
- **Fix:** Export takes the key from the map, after a first read has brought that up to date. It fails if the secrets file lacks the key.
- **Test:** `TestExportEncryptsUnderTheKeyThatTheMapNames` and `TestWriterRefusesAnUnknownValueKey` in internal/admin/backup; mutation `export-ignores-the-active-key`.
  Both reproductions and their controls pass.
- **Cost:** None known.
- **Failed attempts:** None.
