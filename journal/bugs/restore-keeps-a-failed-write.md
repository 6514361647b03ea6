# Restore kept a failed write instead of acknowledged edits

- **ID:** s1ops-11. **Status:** fixed, except for the limit below. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After lost disks, `settle` chose a failed blind write that two stopped servers had kept. Restore skipped the later edits in the backup, and ended the suspension.
- **Cause:** It ordered both by their ETags. A blind write has a higher counter than the edits that have excluded it.
- **Fix:** A blind survivor above the backup's value is `unknown-history` if `settle` has chosen it and the backup's value is an edit or has the same counter, or if it is dated before the backup. A write that later ones have excluded has at most b correct holders, so no recovery takes it without `settle`. The suspension stays until the operator decides.
- **Test:** `TestRestoreTakesNoBlindWriteFromBeforeTheBackupForALaterOne` and `TestNoClockMakesASettledBlindWriteLaterThanTheBackup`. `TestRestoreTakesNoFailedWriteOfAFastClockForALaterOne` has a raised counter, a liar's vote and the ballots' orders. It places the survivor in the in-memory store.
- **Cost:** A chosen blind write that followed an edit in the backup needs that decision too, as does a later write by a slow clock.
- **Fix in 0.8.0:** Liars' votes, or further failed writes that raised its counter, still let such a write pass. Backups now have each record's ballot. `recover` and `settle` replace a survivor's ballot, so they first save it in the state directory's `survivor-ballots`, unless b+1 servers have committed the survivor.
  One with a lower ballot than the backup's is `unknown-history`. It is not replaced at once, because a liar may have listed an acknowledged write with a low ballot.
- **Limit:** Another directory lacks that file, and a candidate that only liars hold can have any ballot. The earlier conditions therefore remain.
- **Rejected:** Leaving each uncommitted survivor to `settle`, whose provenance could carry the ballot. Every write that was in flight at the loss would need a decision.
- **Failed attempts:** The first fix compared only the write's time with the backup's start. The second refused every chosen blind write, which `TestRecoveredPartitionsAwaitTheRestore` showed to be too many.
  The third also refused an unchosen blind write that directly follows an edit. That closes the liar's case, but its survivor is the same as that of every ordinary `put` after an edit and a backup, so each of those needed a decision.
