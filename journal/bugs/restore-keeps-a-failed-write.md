# Restore kept a failed write instead of acknowledged edits

- **ID:** s1ops-11. **Status:** fixed, except for the two cases under Cost. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After lost disks, `settle` chose a failed blind write that two stopped servers had kept. Restore skipped the later edits in the backup, and ended the suspension.
- **Cause:** It ordered both by their ETags. A blind write has a higher counter than the edits that have excluded it.
- **Fix:** A blind survivor above the backup's value is `unknown-history` if `settle` has chosen it and the backup's value is an edit or has the same counter, or if it is dated before the backup. A write that later ones have excluded has at most b correct holders, so no recovery takes it without `settle`. The suspension stays until the operator decides.
- **Test:** `TestRestoreTakesNoBlindWriteFromBeforeTheBackupForALaterOne` and `TestNoClockMakesASettledBlindWriteLaterThanTheBackup`. `TestRestoreTakesNoFailedWriteOfAFastClockForALaterOne` has a raised counter, and the expected failure of the liar's case. It places the survivor in the in-memory store.
- **Cost:** A chosen blind write that followed an edit in the backup needs that decision too, as does a later write by a slow clock. If liars vote for a failed write whose clock was ahead, or b+1 servers with other failed writes have raised its counter above that of a later blind write, it still passes for a later one. Ballots in backups and source versions would end that.
- **Failed attempts:** The first fix compared only the write's time with the backup's start. The second refused every chosen blind write, which `TestRecoveredPartitionsAwaitTheRestore` showed to be too many.
  The third also refused an unchosen blind write that directly follows an edit. That closes the liar's case, but its survivor is the same as that of every ordinary `put` after an edit and a backup, so each of those needed a decision.
