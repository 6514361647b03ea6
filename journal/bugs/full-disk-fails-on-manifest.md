# A revocation or a restart stopped the reads of servers with full disks

- **ID:** disks-4, tools1-17. **Promises:** S9. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** With six disks kept full, every read failed after `cert revoke`, and each storage failed and reopened without end.
- **Cause:** ENOSPC on the manifest's temporary file failed the whole log, although no live file had changed. The agent sent the list again after each reopening.
- **Fix:** That error leaves the log usable. A revocation and a change of the undecided records apply from memory and are saved once there is space; an agent repeats both after a restart. The administrator's role sees only the saved version of the list, so it gets no false confirmation.
- **Test:** `TestRevocationOnAFullDiskAppliesAndIsSavedLater` and `TestActivationWithAnUndecidedRecordNeedsNoSpace` in internal/protocol/replica; mutation `full-manifest-fails-the-storage`.
- **Cost:** None known. A new map still needs space.
- **Failed attempts:** None.
