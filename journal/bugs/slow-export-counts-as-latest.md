# After overlapping exports, the older backup counted as the latest

- **ID:** recovery5-5. **Promises:** B3, T7. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** Its restore ended the suspension, and clients read values that the later backup had replaced.
- **Cause:** The export that ended last was saved, and none with `--omit-undecryptable`.
- **Fix:** Every successful export is saved, under a lock, unless the saved one started later.
- **Test:** `TestExportThatStartedEarlierIsNotTheLatest` in test/e2e. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** Ordering exports by the wall clock caused [another bug](clock-setback-reorders-exports.md).
