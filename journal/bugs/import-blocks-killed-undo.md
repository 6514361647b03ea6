# An import that waited for a killed undo blocked that undo

- **ID:** import-lead-3. **Promises:** I12. **Status:** fixed.
- **Found by:** a test of a model-run tester's lead.
- **Symptom:** The import stayed `interrupted-import` however often it ran, and the undo refused until the import was undone.
- **Cause:** The fix of import-fuzzer-1 made the import wait for the undo, which refused any later run that had skipped a resource.
- **Fix:** The run records that it awaits an undo, and then does not block the repetition of one. A killed or unordered later run still does, because
  repeating it may not correct it.
- **Test:** `TestKilledUndoCanFinishAfterAnImportThatWaitsForIt` in internal/admin/fhirimport; mutation `waiting-import-blocks-the-undo`. On real processes
  it fails before the fix, and passes after it.
- **Cost:** A source's state has one more field, which release 0.3.0 ignores.
- **Failed attempts:** None.
