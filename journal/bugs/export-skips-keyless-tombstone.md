# Export skipped the tombstone of `settle ID --delete`, so a move revived the record

- **ID:** tools1-6. **Promises:** X1, X7. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Two backups were restored in order, and the record that was deleted between them had its old value.
- **Cause:** If no copy reveals the key, the tombstone has none, and a backup named records only by key.
- **Fix:** Format 3 stores such a tombstone under its record ID. Restore then lists the target, and deletes each record whose key has that ID under the backup's secrets.
  The target also keeps these IDs in one record, and a later restore skips their values in older backups.
- **Test:** `TestLaterBackupCarriesADeletionWithoutAKey` and `TestDeletionWithoutAKeyOutlastsTheRestoreOfAnOlderBackup` in test/e2e; mutations `restore-forgets-a-keyless-deletion` and `restore-misses-a-concurrent-deletion`. The find's reproduction and its control pass, with `--accept-data-loss` added to `recover`.
- **Cost:** The restore of such a backup needs `admin.toml`, and first reads the whole target. The target's tombstone has a key, so it counts in the checksum, unlike the source's. Every restore reads that record twice, and fails if a concurrent one has changed it.
- **Failed attempts:** None. Requiring `--key` would leave records undecided whose key nobody knows, and would not cover existing tombstones.
