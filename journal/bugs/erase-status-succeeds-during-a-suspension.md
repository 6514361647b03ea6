# `erase status` exited with 0 beside a returned erased value

- **ID:** erase-status. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, as a lead.
- **Symptom:** After `settle` had chosen an erased value, and before the restore, `erase status` exited with 0.
- **Cause:** It checked only the list, the pending keys and the archives' digests, which a recovery does not change.
- **Fix:** `Eraser.CheckRecovery` fails while a recovered cluster has suspended partitions.
- **Test:** `TestErasureStatusFailsDuringTheSuspensionOfARecovery` in internal/admin/fhirimport.
- **Cost:** Exit code 1 during such a suspension, even if no value has returned.
