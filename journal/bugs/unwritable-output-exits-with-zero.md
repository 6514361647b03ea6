# Commands exited with 0 although their output was lost

- **ID:** KB45. **Promises:** L1. **Status:** fixed.
- **Found by:** a model-run review of the known limits.
- **Symptom:** With standard output on a full disk, `restore --dry-run` and `restore --verify` lost their list or checksum unnoticed. So did `export`.
- **Cause:** Text reports ignored the errors of their writes.
- **Fix:** Every command writes through one writer that keeps its first error, and then exits with 1.
- **Test:** `TestUnwritableStandardOutputIsAnError` in internal/admin/backup.
- **Cost:** None known.
- **Failed attempts:** None.
