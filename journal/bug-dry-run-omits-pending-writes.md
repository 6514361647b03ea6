# After a killed import, the next one removed entries that neither its dry run nor its report listed

- **ID:** import-30. **Promises:** I5. **Status:** partly fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** 0 were listed, and 142 removed.
- **Cause:** Rewriting a list first completes the killed run's proposal, which no read shows.
- **Fix:** A dry run lists the changes of each open intent with a promised slot, marked as pending. An import counts those that it has completed. So a
  dry run no longer lists too little. It can still list a pending change that never happens, or exit with 6 where the import exits with 0.
- **Test:** `TestDryRunListsThePendingWriteOfAKilledImport` in internal/admin/bulk; mutation `pending-changes-are-not-listed`.
  `TestKnownBugDryRunListsAPendingWriteThatNeverTakesEffect` shows the rest. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** Whether a partly stored proposal takes effect depends on which servers answer the next writer. Only a write decides that, so a
  dry run cannot be exact.
