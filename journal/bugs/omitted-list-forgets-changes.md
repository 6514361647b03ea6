# `--omit-oversized` forgot the deletions, moves and updates of the omitted list

- **ID:** clients1-8. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** A deleted order stayed active, and a moved one was in two charts, also after the next import.
- **Cause:** The plan dropped every item of the list.
- **Fix:** The ledger records them, and the list is a `too-large` conflict, like one that only grows too large in the merge.
- **Test:** `TestOmittedListIsAConflictUntilItHasItsChanges` in internal/admin/fhirimport; mutation `oversized-list-is-no-conflict`. The find's reproduction
  and its control pass.
- **Cost:** An import that omits a list now exits with 6.
- **Failed attempts:** None.
