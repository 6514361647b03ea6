# Import's model test had no patient map, restore, Medication or reused ID, and allowed any conflict

- **ID:** KB40, second part. **Promises:** I4, I11, I12. **Status:** fixed.
- **Found by:** the limits in import-review.md.
- **Symptom:** Over twenty ordinary sequences left a wrong chart although the model passed.
- **Cause:** It drew only allergies with shared patient IDs.
- **Fix:** A second model draws all of these, with kills, resolutions, undos and backups that overlap imports. It has one source with a correct clock,
  and so can reject unexpected conflicts. It has no Patient resources. It found bug-restored-mark-selects-wrong-bases.md, and needless conflicts and
  leftover Medications after a restore.
- **Test:** `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts` in internal/admin/bulk passed 37,000 new seeds, at least 20,000 of them with
  import as of ac77a3a. That is short of the 50,000 planned. The first model passed 8,750 new seeds at d043d05. A fuzzer of the real commands passed
  474 of 481 seeds at ac77a3a. Each of the other seven was a dry run after a kill that listed one change too many, or exited with 6 instead of 0; see
  bug-dry-run-omits-pending-writes.md. For 215 of those seeds, its check accepted the changes that a dry run marks as pending.
- **Cost:** About 0.25 CPU-seconds a seed.
- **Failed attempts:** None.
