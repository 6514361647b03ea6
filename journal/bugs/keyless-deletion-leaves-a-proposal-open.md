# A keyless deletion left an interrupted restore's write undecided

- **ID:** restore8-4. **Promises:** X7. **Status:** fixed.
- **Found by:** a model-run tester of the fix of recovery6-7.
- **Symptom:** A restore timed out after proposing a value. A newer backup with a keyless deletion of it was restored, and 40 s later the value appeared.
- **Cause:** The search for the deletion's key read only stored values.
- **Fix:** It also reads tombstones and the proposals of first writes. If a first write has a promise but no readable proposal, and the restore does not decide it, restore exits with 1.
- **Test:** `TestKeylessDeletionDecidesAnInterruptedFirstWrite` and `TestKeylessDeletionReportsAFirstWriteWithoutAReadableKey` in internal/admin/backup; mutations `keyless-deletion-misses-a-proposal` and `keyless-deletion-ignores-a-promise`.
- **Cost:** An abandoned first write of an unrelated record causes that exit code too, until the record is written.
- **Failed attempts:** None.
