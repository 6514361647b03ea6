# A removal from a list that import cannot parse exited with 0

- **ID:** import-15. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A list with a byte order mark kept an order that had moved to another patient.
- **Cause:** The merge assumed that a value which is not a Bundle no longer has the entry.
- **Fix:** The exception is deleted, so the list is a `not-a-bundle` conflict.
- **Test:** `TestRemovalFromAValueThatIsNotABundleIsAConflict` in internal/admin/fhirimport; mutation `skipped-removal-is-no-conflict`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
