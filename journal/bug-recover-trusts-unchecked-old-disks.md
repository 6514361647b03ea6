# Without an agent, `recover` took old disks for proof that a record was current

- **ID:** core2-6. **Promises:** T6, T7. **Status:** partly fixed; core3-5 is the rest.
- **Found by:** a model-run tester of the fixes of `settle` and `recover`.
- **Symptom:** Eight snapshots outvoted the two holders of an acknowledged write.
- **Cause:** Only agents compare disk positions.
- **Fix:** If any server has committed a higher version, recovering members are no sources in `recover`, so the record stays undecided.
- **Test:** `TestRecoverTakesNoOldDisksForProof` in internal/harness/simulation; mutation `recover-trusts-unchecked-disks`. The find's reproduction and its control pass.
- **Cost:** After a restart of the whole group, a liar can make `recover` leave records to the agents.
- **Failed attempts:** None.
