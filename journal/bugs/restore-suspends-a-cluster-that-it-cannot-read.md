# A restore with outdated secrets suspended a cluster that was in use

- **ID:** core3-4. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the later fixes of `recover`.
- **Symptom:** The restore failed, and every partition stayed suspended. No release had this bug.
- **Cause:** The search for a value skipped the records that it could not decrypt.
- **Fix:** Such a record counts as a value.
- **Test:** `TestRestoreSuspendsNoClusterWhoseValuesItCannotDecrypt` in test/e2e.
- **Cost:** None.
- **Failed attempts:** None.
