# An omission or a redaction forgot a version's number

- **ID:** s3chart-1, s3chart-7. **Promises:** I10, I18. **Status:** fixed. **Found by:** a model-run tester of import's fixes.
- **Symptom:** A stale export without `meta.lastUpdated` made version 3 of an order active again: after its deletion and a complete export, or after a redacted version 4.
- **Cause:** An omission replaced the deletion, and accepts an equal number. Only the applied state's number was compared, and no withheld one's.
- **Fix:** An omission after a deletion stores the next number. A lower number ends no open statement's conflict, unless its `meta.lastUpdated` is later.
- **Test:** `TestOmissionKeepsWhatADeletionHasProven` and `TestOlderVersionEndsNoConflictOfARedactedOne` in internal/admin/fhirimport.
- **Cost:** Such an export is an `unknown-order` conflict.
- **Failed attempts:** None.
