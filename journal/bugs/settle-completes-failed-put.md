# `settle` completed a failed put that acknowledged edits had passed

- **ID:** core2-8. **Promises:** C4, P1. **Status:** partly fixed. The rest is a case of KB7.
- **Found by:** a model-run tester of the fixes of `settle` and `recover`.
- **Symptom:** `settle --key` on a readable record erased two patches.
- **Cause:** A listed version with b+1 holders overrode the result of the vote.
- **Fix:** Like the agents, `settle` and `recover` skip a blind write that x active members exclude and that would replace an edit.
- **Test:** `TestSettleCompletesNoFailedWriteThatAnEditHasPassed` in internal/harness/simulation; mutation `settle-completes-an-overtaken-write`. The find's reproduction and its control pass. `TestPowerLossCompletesNoFailedWriteThatAnEditHasPassed` is an expected failure.
- **Cost:** None known.
- **Failed attempts:** For a power loss, on paper only: a version that b+1 restarted members hold may be an acknowledged write that the others lost to old disks, so recovering sources never exclude it.
