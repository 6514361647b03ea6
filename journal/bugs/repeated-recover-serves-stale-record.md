# A second `recover` served a record that the first had proved stale

- **ID:** admin-11. **Promises:** T7, T8. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After two runs, a read returned the value from before two acknowledged conditional writes.
- **Cause:** The unvouched promises that showed those writes counted only while the partition had too few sources, and the first run had activated it.
- **Fix:** They count unless enough sources prove the record itself current.
- **Test:** `TestRepeatedRecoverKeepsAStaleRecordUndecided` in internal/harness/simulation; mutation `second-recover-ignores-claims`. The find's reproduction and its control pass, with `--accept-data-loss` added to `recover`.
- **Cost:** None known.
- **Failed attempts:** None.
