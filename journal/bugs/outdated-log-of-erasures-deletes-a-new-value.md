# A second recovery with an outdated log of erasures deleted a new value

- **ID:** erasure-log. **Status:** fixed.
- **Found by:** the model that fixed s1ops-3, from the code.
- **Symptom:** A key was erased, the disks were lost, and a client wrote the key again. A second recovery, with an `erasures.json` from before the first, deleted that value.
- **Cause:** Versions begin again after lost disks, and only the current log knew the lower tombstone.
- **Fix:** The log has the map's epoch at which each tombstone was last found current. If a suspension has ended since, a lower value stays. `restore` and `recover` end the suspension, name the key, and exit with 1.
- **Test:** `TestSecondRecoveryWithAnOutdatedLogDeletesNoNewValue` and `TestEveryRecoveryWithTheCurrentLogDeletesAReturnedValue` in internal/admin/fhirimport.
- **Cost:** With such a log, an erased value that has returned is served until the operator erases it again. A log of release 0.6.0 counts as outdated in a cluster's second recovery, unless `erase repeat` has dated it. That command now reads every erased key. The log has one more field.
- **Failed attempts:** None was built. Keeping the suspension was rejected, because no command could end it once the current log is lost.
