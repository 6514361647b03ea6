# A move serves a value that an unfinished erasure has deleted

- **ID:** s3move-1. **Status:** open. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** An erasure deleted a record in the old cluster, but an agent was stopped. A client wrote the key again. The last restore exited with 0, and the new cluster served the erased value. It also does if a finished erasure is repeated without success after the last export.
- **Cause:** Restore skips the backup's records of that target, and no restore adopts an unfinished erasure. `isUnadoptedDeletion` covers only the tombstones of a backup that lists the erasure as unfinished, so the first backup's copy stays.
- **Rule:** If restore skips a record for an erasure that it does not adopt, it deletes an earlier backup's copy, or names the key and exits with 1.
- **Test:** `TestMoveServesNoValueThatAnUnfinishedErasureHasDeleted`, which is expected to fail.
