# Erasing one key destroyed the history of another key's new data

- **ID:** s1erase-7. **Status:** fixed.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** An archive was down during a lossy `recover`. The next erasure of any key destroyed the values that clients had since written to an earlier erased key.
- **Cause:** It sent every pending key without `KeepsLaterVersions`.
- **Fix:** Only the request's own keys lose their later versions.
- **Test:** `TestErasureKeepsTheNewHistoryOfAnotherPendingKey` in test/e2e.
- **Cost:** None.
