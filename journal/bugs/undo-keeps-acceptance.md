# Undo did not revert `--keep-stored` of `other-person`

- **ID:** import-22. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** After the undo, imports exited with 0 with two people in one chart.
- **Cause:** No step recorded an accepted conflict, of this or any other reason.
- **Fix:** The ledger records which run accepted a conflict, and that run logs a step for the list. An acceptance ends when its run is undone.
- **Test:** `TestUndoRevertsAnAcceptance` in internal/admin/fhirimport; mutation `undo-keeps-acceptance`. The find's reproduction and its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores. An acceptance by that release has no run, and stays.
- **Failed attempts:** None.
