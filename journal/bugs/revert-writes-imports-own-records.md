# `revert` took back ledgers and bindings without their lists

- **Status:** fixed (0.6 user-1 and 0.6 review-5).
- **Found by:** a model-run tester who followed the manual, and a model-run review.
- **Symptom:** A workstation had imported, and a clinician had then edited the list. After `revert`, a complete import kept a forged allergy and exited with 0 (user-1), or the chart admitted a second patient (review-5).
- **Cause:** Revert decided each record by itself. The list was a conflict and stayed, but its ledger, its undo log and the shared record of the chart's patients were reverted or deleted.
- **Fix:** Import's own records are always a conflict. Before revert takes back an imported change of a list, it opens a `restored` conflict of that source. It returns no list into a chart that has changed its person since, and it holds [the lock of the bulk commands](../command-lock.md).
- **Test:** `TestImportCorrectsAForgedEntryThatRevertHasLeft` and `TestRevertOfAnImportingHostKeepsTheBindings` in test/e2e, and `revert_test.go` in internal/admin/fhirimport.
- **Cost:** The revert of a host that has imported exits with 6, and its runs need `import undo`. Revert reads the chart's shard for each list that it returns.
- **Failed attempts:** None.
