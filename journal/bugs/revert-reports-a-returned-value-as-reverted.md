# Revert reports a returned value as reverted

- **ID:** s4ops-3. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A backup had a thief's value, and a revert followed it. After lost disks, the restore returned that value. The next revert printed `already reverted` and `records to review: 0`, and exited with 6 only for the gap. After `restore --overwrite` it exited with 0. Release 0.6.0 has this bug too.
- **Cause:** `isReverted` accepts any revert above the client's versions, and ignores the current version.
- **Fix:** An earlier revert counts only if the current version is not below it, no later version names the client as an author, and no recovery may have lost it. Otherwise the record is a conflict.
- **Test:** `TestRevertThatARecoveryHasLostDoesNotCount` in internal/admin/forensics.
- **Cost:** A record is also a conflict if a restore has returned the reverted, correct value after a recovery.
