# `--keep-stored` dismissed `interrupted-import`

- **ID:** import-23. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Imports exited with 0 with 5 of 100 allergies stored.
- **Cause:** `--keep-stored` closed a conflict of a whole source whatever its reason.
- **Fix:** It closes only `restored-ledger`. An interrupted run whose undo log has expired could otherwise stay open for good, so there the line
  counts together with a complete export.
- **Test:** `TestKeepStoredDoesNotDismissAnInterruptedImport` in internal/admin/fhirimport; mutation `keep-stored-dismisses-any-problem`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
