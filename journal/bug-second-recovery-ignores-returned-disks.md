# A repeated `recover` ignored the writes on original disks that had returned

- **ID:** core3-2. **Promises:** T6, T7, A9. **Status:** partly fixed.
- **Found by:** a model-run tester of the later fixes of `recover`.
- **Symptom:** With three returned disks and a restored record, reads alternated between two values. With two, an acknowledged write reads as not found.
  Seed 107015775 at 9802c28 appears to be this case: two snapshots return between two runs, and a client then suspects one of those servers.
- **Cause:** The members that the first run activated without data count as proof, although the partition is still suspended. The restored value also counted as an edit that had passed a failed write.
- **Fix:** A version that b+1 servers have committed is no failed write. Still open for b disks or fewer: in a suspended partition, their version should leave the record undecided.
- **Test:** `TestReturnedDisksOutrankARestoredValue` in internal/harness/simulation; mutation `recover-skips-a-committed-write`. `TestTwoReturnedDisksDisputeARecoveredAbsence` is expected to fail.
- **Cost:** None.
- **Failed attempts:** None yet.
