# An old log lets an erased value return

- **ID:** s4ops-2. **Status:** partly fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** The administrator's directory was a copy from before an erasure. One group lost its disks, except for a server that had missed the erasure, and `settle` chose its value. The cluster's list still had the erasure, so restore counted the record under `stay erased`. Restore and `erase status` exited with 0, and clients read the erased value.
- **Cause:** `findStaleKeys` visits only the keys of `log.Tombstones`. A listed erasure without a logged tombstone gets no check.
- **Fix:** After a recovery, `findUnloggedValues` names each value of a finished erasure that the log has missed, unless a later backup has supplied it. Restore and `recover` exit with 1, and so does `erase status` until the target is erased again.
  The log's new field `executed` shows that it has only an earlier erasure of the same target. `recover` consults the cluster's list if the log is empty.
- **Test:** `TestErasedValueWithoutALoggedTombstoneIsErasedOrNamed` and `TestRecoverNamesAValueOfAnErasureThatTheLogHasMissed` in internal/admin/fhirimport. The second expects the deletion to fail.
- **Cost:** One scan of the servers if the log has missed a patient's erasure. New values under such keys are named too.
- **Left:** Clients can read the named value until the operator erases it again. Without the tombstone only clocks could tell it from new data, and [that has lost writes](settle-returns-an-erased-failed-write.md).
  Nothing is named if the log, the backup and the recovered list all lack the erasure.
