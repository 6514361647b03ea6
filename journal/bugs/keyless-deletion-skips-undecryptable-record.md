# Restore silently skipped the keyless deletion of an undecryptable record

- **ID:** restore-lead-1. **Promises:** docs/cli.md, Deletions without a key. **Status:** fixed.
- **Found by:** a lead of a model-run tester of import and restore, reproduced in a Go test.
- **Symptom:** Restore exited with 0, also with `--overwrite`. The deleted value remained, readable by any host that has its value key.
- **Cause:** The search for the deletion's key ignored the records that do not decrypt.
- **Fix:** Restore exits with 1 if such a record remains and may be the deleted one.
- **Test:** `TestKeylessDeletionReportsAnUndecryptableRecord` and `TestOwnKeylessDeletionReportsOnlyItsUndecryptableRecord` in internal/admin/backup; mutation `keyless-deletion-skips-an-undecryptable-record`.
- **Cost:** With another cluster's deletion whose key the target does not show, any undecryptable record causes that exit code.
- **Failed attempts:** None.
