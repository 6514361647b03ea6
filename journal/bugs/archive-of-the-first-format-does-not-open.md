# The archives of cde44df9 did not open

- **ID:** s1ops-1. **Status:** fixed. **Found by:** the first run of the new fixture of that release, and a model-run tester of the upgrade.
- **Symptom:** The agent exited with "it has format 1 ..., expected format 2", so an upgrade would have stopped repair.
- **Cause:** Format 2 was made while format 1 counted as unreleased, and had no migration. No release has had this bug.
- **Fix:** Opening adds the generation to each erasure, and marks the versions below it. A Commit without an epoch counts as older than every recovery.
- **Test:** `TestReleasedRecordsTokensAndHistoryOpenWhole`, `TestErasureOfTheFirstFormatOutlastsARecovery`, `TestCommitOfTheFirstFormatExpiresEarlierVersions`
- **Cost:** An upgraded archive cannot return to cde44df9.
