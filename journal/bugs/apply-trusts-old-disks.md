# `cluster apply` activated members from old disks that no agent had checked

- **ID:** core8-2. **Promises:** B3, A1. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Six servers started from snapshots and four empty while the agent was down. After a `cluster apply`, clients read an overwritten value.
- **Cause:** The command runs the catch-up of a stalled member itself. It accepted recovering sources, although it has no saved positions.
- **Fix:** Its summaries, listings and reads count only active sources, [as in `settle` and `recover`](commands-trust-old-disks-without-an-agent.md).
- **Test:** `TestChangeActivatesNoMemberFromUncheckedDisks` and `TestChangeDecidesNoRecordWithUncheckedDisks` in internal/harness/simulation; a mutation for each. The find's reproduction and its control pass.
- **Cost:** In a group with fewer than x active members, a change needs a running agent.
- **Failed attempts:** None.
