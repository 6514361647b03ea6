# After a restore, an entry that only its list had was not ordered against the last complete export

- **ID:** import-model-1. **Promises:** I10. **Status:** fixed.
- **Found by:** seed 730006454 of `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts`.
- **Symptom:** The repetition of an older import made a needless `unknown-order` conflict. Only the time of its file kept it from replacing the newer
  entry.
- **Cause:** The first attempt gave the entry a row without an export. Only a resource without any row was compared with the last complete export.
- **Fix:** A row without an export is compared with it too.
- **Test:** `TestOlderExportSkipsAnEntryThatOnlyARestoredListHas` in internal/admin/fhirimport; mutation `found-row-hides-complete-export`.
- **Cost:** None known.
- **Failed attempts:** None.
