# After lost disks, a history lists lost versions above the current one

- **ID:** WB30. **Status:** open. **Found by:** a model-run reading of the limits that were added to the manual of release 0.6.0.
- **Symptom:** A version that a recovery has lost precedes the current version in the list. Each entry has its right time.
- **Cause:** Pages continue by version, and the archive's keys have no generation.
- **Fix:** None. [Two designs](../history-limits.md#neither-removed-nor-proved) were considered, and neither was built.
- **Test:** `TestHistoryListsTheCurrentVersionAboveALostOne` in internal/records is expected to fail.
