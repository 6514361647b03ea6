# Restore kept a failed write instead of acknowledged edits

- **ID:** s1ops-11. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After lost disks, `settle` chose a failed blind write that two stopped servers had kept. Restore skipped the later edits in the backup, and ended the suspension.
- **Cause:** It ordered both by their ETags. A blind write has a higher counter than the edits that have excluded it.
- **Fix:** A blind survivor that is dated before the backup, but is above its value, is `unknown-history`. The suspension stays until the operator decides.
- **Test:** `TestRestoreTakesNoBlindWriteFromBeforeTheBackupForALaterOne`
- **Cost:** A later write by a slow clock needs that decision too. A failed write whose clock was ahead of the backup's start still passes for a later one. Ballots in backups and source versions would end that.
