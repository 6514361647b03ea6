# An archive that had missed an erasure served its values

- **ID:** 0.6 reports-3, 0.6 user-15. **Status:** fixed. **Found by:** model-run testers of the reports and of the manual, on real processes.
- **Symptom:** `erase` and `erase status` exited with 0, and `get --version` printed the erased value. The archive's volume had not been mounted (reports-3), or `admin.toml` did not list its agent (user-15).
- **Cause:** Only the archives that `erase` reached knew the erasure, and readers trusted every archive.
- **Fix:** [Readers obey the cluster's list](../erasure-digest.md), which also has the cost. `erase` refuses while an issued agent is not listed.
- **Tests:** `TestArchiveThatHasMissedAnErasureServesNoErasedValue`, `TestEraseRefusesWhatItCannotFinishOrFind`
- **Of the same kind:** 0.6 archive-4, archive-7 and archive-13 were [fixed in the archive](../erasure.md#decisions).
