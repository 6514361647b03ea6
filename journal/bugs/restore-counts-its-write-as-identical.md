# Restore counted a record that it had replaced as identical

- **Status:** fixed (0.6 review-7).
- **Found by:** a model-run review of release 0.6.0.
- **Symptom:** After a write with an unknown outcome, the record counted as "need no change", and was missing from the differences.
- **Cause:** The next comparison found the restore's own value.
- **Fix:** Restore reports the difference that caused the write. The same holds for the creation of a record without a read.
- **Test:** `TestRestoreCountsAnUnconfirmedWriteAsStored` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** None.
