# `status` counted at most 4,096 undecided records, and claimed to list them all

- **ID:** admin-20. **Promises:** T1, O2. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** With 6,000 undecided records it printed 4,096.
- **Cause:** It counted the listed IDs, and a server lists at most 4,096.
- **Fix:** Above that limit it prints the highest count that a server reports, and says that the list is partial.
- **Test:** `TestUndecidedCountIncludesUnlistedRecords` in internal/admin/status. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
