# An error named a patient's hospital

- **ID:** s2chart-10. **Promises:** FH3. **Status:** fixed.
- **Found by:** a model-run tester of the changes of import, restore and erasure.
- **Symptom:** A token for one type searched a patient whose source does not export it. The 409 named that source, although the token could not read the `Patient`.
- **Cause:** The error had the command to run, with the source's name from the `Patient` record.
- **Fix:** The error has `--source NAME`.
- **Test:** `TestMissingImportedListIsNoEmptyResult` in test/e2e.
- **Cost:** An operator looks the name up in the `Patient` record.
