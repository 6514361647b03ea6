# A move served what an unfinished erasure had deleted

- **ID:** s3ops-9. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, as a lead from reading the code. It then showed on real processes.
- **Symptom:** Between the two exports of a move, an erasure deleted a chart but could not reach an archive. The second restore exited with 0, and the new cluster served the first backup's values. Only `erase status` failed.
- **Cause:** Restore skipped the tombstones as erased records, and it adopts only finished erasures.
- **Fix:** Another cluster's tombstone is restored like any deletion while its erasure is unfinished in both clusters.
- **Test:** `TestMoveAppliesTheDeletionsOfAnUnfinishedErasure` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** None.
