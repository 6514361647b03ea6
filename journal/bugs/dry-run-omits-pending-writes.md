# After a killed import, a dry run listed other changes than the import made

- **ID:** import-30. **Promises:** I5. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** 0 removals were listed, and 142 made.
- **Cause:** Rewriting a list, a ledger or the source's state first completes the killed run's proposal, which no read of the record shows.
- **Fix:** Where the import would write, a dry run reads the record's open proposal and continues from that value. It asks every member and writes
  back a proposal that b+1 hold, so that the import finds the same. Both report the net change of each entry.
- **Test:** `TestDryRunAfterAKilledImportIsExact` in internal/admin/fhirimport kills an import at each write.
  `TestNextWritePublishesExactlyTheProposalThatWasRead` in internal/harness/simulation tries each number of holders. Mutations
  `pending-changes-are-not-listed`, `dry-run-ignores-pending-ledger`, `dry-run-ignores-pending-state` and `partial-proposal-is-not-read`. The find's
  reproduction and its control pass.
- **Cost:** After an interruption, a dry run reads one more register for each ledger record. A proposal whose holders are down during the dry run can
  still take effect afterwards, like any concurrent write.
- **Failed attempts:** Listing every intent with a promised slot as possible listed too much, because a promise precedes the proposal. It also ignored
  proposals of import's own records. An ordinary read of the accepted register does not suffice, because it may return either outcome of a partial
  write.
