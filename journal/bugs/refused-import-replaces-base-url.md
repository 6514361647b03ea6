# A refused import replaced the source's base URL

- **ID:** clients1-5. **Promises:** I7, I4. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** Afterwards the source's own files were refused, and another hospital's were accepted.
- **Cause:** The source was registered before the limit on removals was checked.
- **Fix:** It is registered after all checks. A run also records the previous base URL, which its undo restores.
- **Test:** `TestRefusedOrUndoneImportLeavesTheBaseURL` in internal/admin/fhirimport; mutation `check-registers-the-source`. The find's reproduction and its
  control pass.
- **Cost:** One more read per import and undo.
- **Failed attempts:** None.
