# Two clocks ordered a backup and a change of person

- **ID:** 0.6 listed-11. **Status:** fixed, except for the limits below.
- **Found by:** a model-run reader of the manual's limits.
- **Symptom:** If the exporting host's clock was ahead of the importing host's, `restore --overwrite` put the former person's lists into a chart. If it was behind, restore skipped a chart without a reason.
- **Cause:** Restore and export compared the time of the reassignment with the backup's start.
- **Fix:** Restore compares it with [the backup's own copy](../restored-persons.md), and export watches the command lock.
  A backup that is kept after three scans has a marker among its idle sources, which earlier releases ignore. Restore then takes every change of person in it for one during the export.
- **Test:** `TestNoClockOrdersABackupAndAChangeOfPerson` and `TestExportNoticesAChangeOfPersonByASlowClock` in internal/admin/fhirimport.
- **Cost:** The backup of an unrelated cluster restores no chart that was ever reassigned in the target. A backup with the marker restores none that was ever reassigned.
- **Limits:** The clocks still decide for a change during an export that an earlier release wrote. That file is the same as one whose change preceded the export under right clocks, and refusing those would lose every such chart.
  `TestNoClockHidesAChangeOfPersonDuringAKeptExport` passes with the marker, and is expected to fail without it.
