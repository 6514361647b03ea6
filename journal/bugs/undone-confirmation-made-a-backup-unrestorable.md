# An undone confirmation made a backup's lists unrestorable

- **ID:** s2chart-9. **Promise:** X5. **Status:** partly fixed.
- **Found by:** a model-run tester of import, restore and erasure.
- **Symptom:** A chart was given to another person by mistake, and that was undone. After lost disks, no restore of the earlier backup returned the chart's lists.
- **Cause:** Restore compared only `Chart.ReassignedAt`, which no undo lowers.
- **Fix:** A reassigned chart is restored if the backup is the cluster's own and has overlapped no import, and the chart's bound patients are provably those of the backup's chart. Lowering the time instead would admit a backup from between the confirmation and its undo.
- **Test:** `TestRestoreReturnsTheListsOfAChartWhoseReassignmentWasUndone`.
- **Cost:** Such a restore reads each of the backup's chart shards from the cluster once more.
- **Second fix:** The backup's former patients no longer count, because a chart without a later reassignment is restored despite them too (`TestRestoreReturnsAReturnedChartWithAFormerPatient`).
- **Still open:** The chart is skipped and marked if a bound patient's `Patient` proves no identity, because the source may have given that ID to another person. `TestKnownBugRestoreSkipsAReturnedChartWithoutAProvenPerson` is an expected failure.
