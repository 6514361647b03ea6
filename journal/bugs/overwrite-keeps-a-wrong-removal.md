# `restore --overwrite` kept the wrong removal of an imported allergy

- **Status:** fixed (0.6 restore-6).
- **Found by:** a model-run tester of restore.
- **Symptom:** An import added penicillin after the backup, and a client removed it. Restore skipped the list, and neither the repeated import nor a complete one brought the entry back.
- **Cause:** The bytes equaled the backup's. The provenance still had the later import's mark, so import took the missing entry for a clinician's decision.
- **Fix:** With `--overwrite`, a record is identical only if its import marks are equal too.
- **Test:** `TestOverwriteReturnsTheImportMarksOfAnEqualValue` in internal/admin/fhirimport.
- **Cost:** Such a list is written, counts as stored, and opens a `restored` conflict.
- **Failed attempts:** None.
