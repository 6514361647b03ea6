# A restore without `--overwrite` replaced values that its own cluster had written after the backup

- **ID:** backup-2, backup-8, tools1-5. **Promises:** X6, B2. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** The lost-disks runbook brought back the wrong values that `restore --overwrite` had corrected, and an invalid value that `import
  --take-source` had discarded.
- **Cause:** The order of precedence (imports, restored values by their backup's time, edits) was made for another cluster. It ranked both later
  writes below the backup.
- **Fix:** In the backup's own cluster, that order applies only to a record whose version is below the backup's. Backup format 3 has each record's
  whole slot; for earlier formats, the sequence in the provenance is a lower bound. An overwrite there also carries the time of the write.
- **Test:** `TestOwnBackupKeepsALaterOverwrite`, `TestOwnBackupKeepsAListThatReplacedAnInvalidValue` and
  `TestOwnBackupReplacesAnImportedListThatLostAnEdit` in internal/admin/backup; mutation `restore-reverts-its-own-cluster`.
  Both reproductions and their controls pass.
- **Cost:** Backup format 3, which release 0.3.0 cannot read.
- **Failed attempts:** None.
