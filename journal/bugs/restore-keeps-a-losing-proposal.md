# After lost disks, `restore` keeps a write that got a conflict

- **ID:** core12-5. **Promises:** C1, C2. **Status:** fixed.
- **Found by:** a model-run tester of the core, at d6734d9.
- **Symptom:** Two conditional writes raced, and the backup had the winner. After `recover`, `restore` exited with 0 and `get` returned the loser's value. If both created the record, `settle` refused `--delete` and offered only the loser.
- **Cause:** The survivors held the loser's proposal and had missed the winner. The restore's own conditional write completed that proposal, in the backup's slot, and only a lower slot counted as stale. `settle` took the vouched proposal for a value of the absent record.
- **Fix:** A slot has one winner. So in a suspended partition, if no client could write since the loss, another value in the backup's slot is stale, also as the choice of `settle`. The rule needs no memory of the run, so it covers a killed restore. Agents finish no proposal in a suspended partition. `settle --delete` applies to an absent record.
- **Test:** internal/admin/fhirimport/restore_loser_test.go, `TestDeletionRejectsAVouchedProposalOnlyOnAnAbsentRecord`, and the mutations in internal/harness/mutation/losing_proposals.go.
- **Cost:** None. A loser in a slot after the backup's is [a separate bug](losing-proposal-is-published-after-recover.md).
- **Failed attempts:** None.
