# Undo of one resolution also reverted the one before it

- **ID:** import-21. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Two commands that resolved different conflicts printed the same run ID.
- **Cause:** A run counted as a repetition if its export equalled the last one, and runs without files have none.
- **Fix:** A run without files repeats the last only if its resolutions have the same hash.
- **Test:** `TestSeparateResolutionsAreSeparateRuns` in internal/admin/fhirimport; mutation `resolutions-share-a-run`. The find's reproduction and its
  control pass.
- **Cost:** Each such command takes one of the ten undo logs.
- **Failed attempts:** None.
