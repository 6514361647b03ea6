# A refused restore prolongs a suspension

- **ID:** s4ops-6. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** After lost disks, restore refused another cluster's backup with `no record was written`. The restore of the right backup then exited with 1, because `a restore may have written records of the other cluster`, and clients stayed refused.
- **Cause:** `runRestore` records the start in `last-export.json` before the checks that can refuse the restore.
- **Fix:** The start is recorded after the checks of the selection, the lock and the erasures, before any part can write.
- **Test:** `TestRefusedForeignRestoreProlongsNoSuspension` in internal/admin/backup.
- **Cost:** None.
