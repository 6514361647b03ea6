# Revert reports a returned value as reverted

- **ID:** s4ops-3. **Status:** open. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A backup had a thief's value, and a revert followed it. After lost disks, the restore returned that value. The next revert printed `already reverted` and `records to review: 0`, and exited with 6 only for the gap. After `restore --overwrite` it exited with 0. Release 0.6.0 has this bug too.
- **Cause:** `isReverted` accepts any revert above the client's versions, and ignores the current version.
- **Rule that would fix it:** A record is already reverted only if its current version descends from the revert, through no restored copy. Otherwise it is a conflict.
- **Test:** `TestRevertThatARecoveryHasLostDoesNotCount` in internal/admin/forensics, as an expected failure.
