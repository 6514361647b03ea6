# Import counts a list as unchanged after repeating its own write

- **ID:** import-lead-counts. **Promises:** that import reports what it has changed. **Status:** fixed.
- **Found by:** CI under the race detector, where a first import of 200 lists reported 198 as stored and 2 as identical. A model-run tester saw 111 such lists among 6,000.
- **Symptom:** Under overload, the counts of stored lists and of changed entries were too low. The lists were correct.
- **Cause:** A write had an unknown outcome, but took effect. Import merged again, found the entries in place, and reported only that second merge. It compared with its first read only if the ledger had an earlier run's intent.
- **Fix:** Every merge keeps the entries' digests from before its changes, and the next merge of that list reports the difference from those.
- **Test:** `TestWritesWithUnknownOutcomesAreCountedOnce` in internal/admin/fhirimport.
- **Cost:** One small map for each changed list in progress.
- **Failed attempts:** None.
