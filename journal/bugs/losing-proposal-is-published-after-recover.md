# After `recover`, a write that got a conflict took effect if no backup had its slot

- **ID:** core12-5b. **Promises:** C1, C2. **Status:** fixed.
- **Found by:** a model-run developer, while fixing [core12-5](restore-keeps-a-losing-proposal.md).
- **Symptom:** Two conditional writes raced after the last backup, and every disk with the winner was lost. If b+1 survivors held the loser's proposal, `restore` or a repair agent completed it, and `get` returned its value.
- **Cause:** The survivors have the same state if that proposal won and was acknowledged, so only its writer knows the outcome. `recover` activated the accepted register all the same.
- **Fix:** `recover` leaves the accepted register undecided for every open proposal on a record that may be stale, and not only [for a creation](proposal-on-a-lost-import-is-published.md). The vouched proposal identifies the record, so `settle` needs no key. It marks the proposal, and offers the record's value beside it.
- **Test:** `TestLosingProposalIsLeftForSettle` in internal/harness/simulation, `TestSettlementDistinguishesAProposalFromTheCurrentVersion`, and the mutations in internal/harness/mutation/losing_proposals.go. On real processes, `get` returned the refused value before the fix, and the earlier value after it.
- **Cost:** Each conditional write that was in progress on the survivors needs `settle`. Until then `restore` stops at that record, and its conditional writes fail. The administrator can choose wrongly either way. After such a `recover`, `settle` always lets the administrator reject a vouched proposal. Seeds 144000000 to 144002999 have 92 such recoveries, and `settle` closed 167 registers instead of 165.
- **Failed attempts:** None.
