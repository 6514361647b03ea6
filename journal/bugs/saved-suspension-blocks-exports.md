# A host that had seen a suspension refused every later export

- **ID:** tools4-6. **Promises:** F5, M8. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Export exited with 4 for days after the restore.
- **Cause:** It checked its saved map before it learned the current one.
- **Fix:** It checks the current one.
- **Test:** `TestSavedSuspensionBlocksNoLaterExport` in test/e2e. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
