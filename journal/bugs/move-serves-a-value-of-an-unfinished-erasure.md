# A move serves a value that an unfinished erasure has deleted

- **ID:** s3move-1. **Status:** fixed. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** An erasure deleted a record in the old cluster, but an agent was stopped. A client wrote the key again. The last restore exited with 0, and the new cluster served the erased value. It also does if a finished erasure is repeated without success after the last export.
- **Cause:** Restore skips the backup's records of that target, and no restore adopts an unfinished erasure. `isUnadoptedDeletion` covers only the tombstones of a backup that lists the erasure as unfinished, so the first backup's copy stays.
- **Fix:** `CheckRestoredKeys` reads each skipped key of an erasure that is not adopted. If it has an earlier backup's copy, restore names it and exits with 1.
- **Test:** `TestMoveServesNoValueThatAnUnfinishedErasureHasDeleted`.
- **Cost:** One more pass over another cluster's backup if there are erasures. The copy is served until the operator finishes the erasure and restores again.
- **Failed attempt:** Naming every copy also named one from a backup that follows the erasure (`TestNoRestoreReturnsAnErasedChart`).
