# The tombstone of a smoke test kept a restore from suspending a new cluster

- **ID:** core2-3. **Promises:** R3. **Status:** fixed.
- **Found by:** a model-run tester of the fixes of `settle` and `recover`.
- **Symptom:** After a killed restore, records read as not found.
- **Cause:** Servers count a tombstone as a record.
- **Fix:** If servers report records, restore reads until it finds a value, and suspends the cluster if there is none.
- **Test:** `TestEmptyClusterIsSuspendedUntilItsRestoreHasFinished` in test/e2e. The find's reproduction and its control pass.
- **Cost:** A cluster that has any value may be in use, so a restore does not suspend it.
- **Failed attempts:** None.
