# A restore after lost disks skipped the clients' lists of an unbound patient

- **Status:** fixed (the rest of s1chart-5).
- **Found by:** the model that fixed s1chart-5, from the code.
- **Symptom:** A patient was unbound after the backup, and the chart's `Patient` and shard were then lost. Restore skipped the chart as `other-person`.
  Once an import bound the same person again, the lists that only clients had written read as empty.
- **Cause:** Without those records, a [departure](../binding-marks.md) may be the first step of a change of person. Nothing marked a skipped list.
- **Fix:** Restore [marks each skipped list](../restored-persons.md) that the cluster has lost.
- **Test:** `TestSkippedListStaysIncompleteUntilItIsRestored` and `TestKeepStoredRemovesOnlyTheMarkOfARestore` in internal/admin/fhirimport.
- **Cost:** See the rule.
- **Failed attempts:** None was built. Restoring those lists was rejected, because they may then join another person's surviving lists.
