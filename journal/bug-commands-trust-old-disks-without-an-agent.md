# Without a repair agent, `settle` and `recover` take old disks for proof

- **ID:** core3-5. **Promises:** T2, T6, T7, B3. **Status:** open.
- **Found by:** a model-run tester of the later fixes of `recover`.
- **Symptom:** Eight servers ran on snapshots. `settle --key` kept the overwritten value, and `recover` called it current if the two other disks were lost or had the newer one only as pending.
- **Cause:** Only agents compare disk positions. [The earlier fix](bug-recover-trusts-unchecked-old-disks.md) covers only `recover`, and only a committed newer version.
- **Fix:** None yet. Both commands could refuse to count a recovering source that no agent has checked.
- **Test:** `TestRecoverWithoutAnAgentTakesNoOldDiskForCurrent` in internal/harness/simulation is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** None yet.
