# A restore after lost disks put two persons into one chart

- **Status:** fixed (0.6 restore-8, s1chart-1).
- **Found by:** model-run testers of restore and of charts.
- **Symptom:** Charts were given to other persons after the backup, and one of two groups then lost its disks. After the runbook, a quarter of those charts had one person's `Patient` and the other's allergies.
- **Cause:** The only evidence of a reassignment was a time in the chart's shard, which was lost too.
- **Fix:** After a recovery, restore compares the backup with each newer survivor. It skips a chart whose `Patient` or shard has another person. If both are lost, it also skips the chart if its binding has changed, or if any of its lists [records a departure or a reassignment](../binding-marks.md).
  If only a later list survives, nothing shows the change. Restore therefore [marks each newer list](../restored-persons.md) unless a survivor shows that the patient has stayed.
- **Test:** `TestRestoreAfterLostDisksMixesNoPersons`, `TestSurvivingBindingShowsAnotherPerson` and `TestRestoreMixesNoPersonsAfterTheLossOfAllEvidence` in internal/admin/fhirimport. `TestRestoreMixesNoPersonsIfOnlyALaterListSurvives` and `TestOneWitnessOfAnUnchangedBindingKeepsNewListsReadable` cover the marks.
- **Cost:** A restore after a recovery reads each list and ledger shard once more, apart from the cost of that rule. It can skip a chart whose patient was only unbound, until an import returns that chart's `Patient`.
- **Failed attempts:** A comparison of the lists' entries [skipped healthy charts](restore-skips-charts-whose-entries-were-replaced.md). Skipping every such chart with a new list was rejected: new lists are common, so it would withhold the lost allergies of many charts for each one that it protects.
