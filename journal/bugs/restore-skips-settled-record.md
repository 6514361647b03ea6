# The restore after a recovery kept what `settle` had written, although the backup was newer

- **ID:** admin-12. **Promises:** R3. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Only the promises of a record survived, so the runbook said `--delete`. The restore took that tombstone for an edit, and the record read as not found.
- **Cause:** The version of a choice is above that of every backup, whatever the age of its value.
- **Fix:** In a suspended partition, the provenance of a choice names the version of the chosen candidate, or zero for `--delete`. A restore compares that version with the backup's.
- **Test:** `TestRecoveredPartitionsAwaitTheRestore` in test/e2e. The find's reproduction and its control pass.
- **Cost:** Import treats such a record as after a blind write.
- **Failed attempts:** None.
