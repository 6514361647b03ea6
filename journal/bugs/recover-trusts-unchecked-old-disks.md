# Without an agent, `recover` took old disks for proof that a record was current

- **ID:** core2-6. **Promises:** T6, T7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes of `settle` and `recover`.
- **Symptom:** Eight snapshots outvoted the two holders of an acknowledged write.
- **Cause:** Only agents compare disk positions.
- **Fix:** Recovering members are no sources in `recover`, so the record stays undecided.
- **Test:** `TestRecoverTakesNoOldDisksForProof` in internal/harness/simulation; mutation `recover-trusts-unchecked-disks`. The find's reproduction and its control pass.
- **Cost:** After a restart of the whole group, `recover` leaves it to the agents.
- **Failed attempts:** The first fix applied only against a committed higher version, and [left three cases](commands-trust-old-disks-without-an-agent.md).
