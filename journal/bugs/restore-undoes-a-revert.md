# After lost disks, restore replaced a revert with the thief's value

- **ID:** s3ops-1. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A recovery had once restored a record. A thief overwrote it blindly, a backup saved that, and `revert` corrected it. After the next loss of disks, restore exited with 0 and stored the thief's value over the surviving correction.
- **Cause:** `revert` copied its target's provenance, whose origin is bound only to a version's sequence. The blind write had restarted the sequence, so the revert counted as an older backup's copy.
- **Fix:** `revert` clears `BackupTime`. A revert by release 0.6.0 is the same record as an older backup's `--overwrite` during the suspension, so restore skips it as `unknown-history` (`mayBeRevert`).
- **Test:** `TestRevertedValueIsNoCopyFromABackup` in test/e2e, and `TestRestoreKeepsAnEarlierReleasesRevertOfARestoredValue` in internal/admin/fhirimport.
- **Cost:** After the restore of a backup from before an earlier recovery, the latest backup can need `--overwrite` for some records. One of four random sequences of commands met that refusal, after a returned disk and `settle`.
- **Failed attempts:** None was built. Binding an origin to the whole version needs a format that earlier releases take for a blind write, and would not repair their reverts. Exempting the backups that this suspension has restored would lose a revert whose target is from one of them.
