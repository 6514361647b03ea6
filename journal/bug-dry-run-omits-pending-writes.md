# After a killed import, the next one removed entries that neither its dry run nor its report listed

- **ID:** import-30. **Promises:** I5. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** 0 were listed, and 142 removed.
- **Cause:** Rewriting a list first completes the killed run's proposal, which no read shows.
- **Fix:** A dry run lists the changes of each open intent as pending. An import counts those that it has completed.
- **Test:** `TestDryRunListsThePendingWriteOfAKilledImport` in internal/admin/bulk; mutation `pending-changes-are-not-listed`. The find's reproduction
  and its control pass.
- **Cost:** A dry run also lists a change whose write was killed between its promise and its proposal, and so will not happen.
- **Failed attempts:** None.
