# Without a repair agent, `settle` and `recover` took old disks for proof

- **ID:** core3-5. **Promises:** T2, T6, T7, B3. **Status:** fixed.
- **Found by:** a model-run tester of the later fixes of `recover`.
- **Symptom:** Eight servers ran on snapshots. `settle --key` kept the overwritten value, and `recover` called it current if the two other disks were lost or had the newer one only as pending.
- **Cause:** Only agents compare disk positions. [The earlier fix](recover-trusts-unchecked-old-disks.md) covered only `recover`, and only a committed newer version.
- **Fix:** In both commands only active members are sources. `recover` refuses a partition that an agent could activate. With `--allow-missing-records` it suspends it instead.
- **Test:** `TestRecoverWithoutAnAgentTakesNoOldDiskForCurrent`, `TestSettleWithoutAnAgentTakesNoOldDiskForCurrent`, `TestOldDisksOutvoteNoWriteWithoutAnAgent` and `TestRecoverLeavesARestartedGroupToTheAgents` in internal/harness/simulation;
  mutations `recover-trusts-unchecked-disks`, `settle-reads-unchecked-disks` and `recover-suspends-a-restarted-group`. The find's reproduction and its control pass in all three forms.
- **Cost:** `recover` no longer replaces an agent after a restart of a whole group, and `settle` asks for a choice where only restarted members would decide.
- **Failed attempts:** On paper. If `settle` refused instead of asking, liars that answer it but not the agents could block a record for good.
