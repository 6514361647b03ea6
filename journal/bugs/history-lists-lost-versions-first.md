# A history listed lost versions above the current one

- **ID:** WB30. **Status:** fixed within a page. **Found by:** a model-run review of the manual's caveats.
- **Symptom:** After lost disks, the first entry of a history was a version that the cluster had lost.
- **Cause:** Entries were in the order of their versions, which start lower again after a recovery.
- **Fix:** If a page has an applied version above the current one without a Commit since the recovery, the current version and those with such a Commit come first.
  That follows the search for bases and the choice of the cursor, which need the order of versions. `revert` needs it too, and gets it from `ReadHistoryByID`.
- **Left:** Pages continue by version, so a full page of lost versions precedes the current one. Adding it to the first page would list it twice, or need a cursor that says so.
- **Tests:** `TestHistoryListsTheCurrentVersionAboveALostOne` in internal/records. `TestHistoryListsTheCurrentVersionAboveAPageOfLostOnes` is expected to fail.
- **Cost:** The last entry of such a page need not be its lowest, so a caller must continue with `Next`, as the manual says.
