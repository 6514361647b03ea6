# A restore after lost disks skips the clients' lists of an unbound patient

- **Status:** open (the rest of s1chart-5).
- **Found by:** the model that fixed s1chart-5, from the code.
- **Symptom:** A patient is unbound after the backup, and the chart's `Patient` and shard are then lost. Restore skips the chart as `other-person`, and exits with 1.
  If an import binds the same person again, the lists that only clients had written read as empty, until `restore --prefix` returns them.
- **Cause:** Without those records, a [departure](../binding-marks.md) may be the first step of a change of person. Nothing marks a skipped list.
- **Fix:** None yet. It needs a mark on each skipped list that a later restore or an operator can remove.
- **Test:** `TestRestoreAfterLostDisksReturnsAClientsListOfAnUnboundPatient` in internal/admin/fhirimport is expected to fail.
- **Failed attempts:** None was built. Restoring those lists was rejected, because they may then join another person's surviving lists.
