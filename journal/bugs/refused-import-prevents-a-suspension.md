# A refused import kept restore from suspending an empty cluster

- **Status:** fixed (0.6 restore-9).
- **Found by:** a model-run tester of restore.
- **Symptom:** A new cluster had refused an import. The following restore did not suspend it, and after an interruption most allergy lists answered 404.
- **Cause:** The import had written its source's state before the refusal, and restore counted that record as a value.
- **Fix:** `HasValue` ignores all of import's own records.
- **Test:** `TestImportsOwnRecordsAreNoValue` in internal/admin/backup.
- **Cost:** A cluster whose only values are import's own records is suspended during a whole restore.
- **Failed attempts:** None.
