# A repeated part of a finished restore never ended

- **Status:** fixed (0.6 restore-12).
- **Found by:** a model-run tester of restore.
- **Symptom:** After the restore had finished, part 2 waited for part 1 forever, and part 1 exited with 1.
- **Cause:** A part looked at the receipts only during a suspension.
- **Fix:** If the suspension has ended and all parts have a receipt for this backup, a part prints its counts and exits with 0. If receipts are missing, it exits with 1.
- **Test:** `TestPartsEndTheSuspensionOnlyWhenAllHaveFinished` in internal/admin/backup.
- **Cost:** None.
- **Failed attempts:** None.
