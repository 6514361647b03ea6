# An export without `--force` replaced a finished backup

- **ID:** backup-14. **Promises:** X2. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** Two overlapping exports with one name both exited with 0, and the slower one replaced the other's file.
- **Cause:** The command checked the name only at its start, and renamed unconditionally. Every export also passed through `FILE.incomplete`, and
  `--conflicts` had the same check.
- **Fix:** Without `--force`, the complete file gets its name by a hard link, which fails if the name exists. Where there are no hard links, an empty
  file reserves the name just before the rename. `--conflicts` does the same.
- **Test:** `TestExportKeepsAFileThatAppearedWhileItRan` in internal/admin/backup.
  The reproduction and its control pass.
- **Cost:** Replacing `FILE.incomplete` needs `--force` too, and a complete export no longer removes that file.
- **Failed attempts:** None.
