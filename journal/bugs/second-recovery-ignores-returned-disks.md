# A repeated `recover` ignored the writes on original disks that had returned

- **ID:** core3-2. **Promises:** T6, T7, A9. **Status:** fixed.
- **Found by:** a model-run tester of the later fixes of `recover`.
- **Symptom:** With three returned disks and a restored record, reads alternated between two values. With two, an acknowledged write read as not found.
- **Cause:** The members that the first run activated without data counted as proof, although the partition was still suspended. The restored value also counted as an edit that had passed a failed write.
- **Fix:** A partition that is already suspended has no source in `recover`. A record that is undecided there becomes incomplete on every member, so no later vote decides it.
  An agent leaves a returned member incomplete also if its write is only pending. A version that b+1 servers have committed is no failed write.
  `--accept-data-loss` ends no suspension after a failed run.
- **Test:** `TestTwoReturnedDisksDisputeARecoveredAbsence`, `TestPendingWriteOnReturnedDisksDisputesARecoveredAbsence`, `TestReturnedDisksOutrankARestoredValue` and `TestFailedRecoverEndsNoSuspension` in internal/harness/simulation;
  mutations `recovered-members-are-sources`, `disputed-record-stays-active`, `agent-excludes-a-returned-pending-write`, `recover-skips-a-committed-write` and `failed-recover-resumes`.
  The find's reproduction and its control pass in both forms.
- **Cost:** A repeated run that finds an inactive member signs another generation, and lists that partition's records again. An Activate without partitions has a new meaning, which release 0.3.0 ignores.
- **Failed attempts:** On paper. Leaving the record undecided only on the returned members lets the eight others answer. Suspending it in the map is limited to 256 records.
