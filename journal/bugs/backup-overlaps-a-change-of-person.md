# A backup that overlapped a change of person could not be restored

- **Status:** fixed (0.6 restore-17).
- **Found by:** a model-run tester of restore.
- **Symptom:** Charts were given to other persons during an export. Each restore into an empty cluster exited with 1 and left it suspended. Some of the charts then had a `Patient` without its allergies.
- **Cause:** Such a backup may have lists of both persons. Restore skipped a chart only once it had written the chart's shard, so it restored a random part of the chart.
- **Fix:** Export reads the chart shards after all lists, and starts again if one shows a change of person. After three scans it keeps the last backup, with a warning. Restore reads the backup's own shards first, and skips all of such a chart. It [marks that chart's lists](../restored-persons.md), and can so end the suspension.
- **Test:** `TestExportStartsAgainIfAChartChangesItsPerson` and `TestRestoreSkipsEveryListOfAChartThatChangedItsPersonDuringTheExport` in internal/admin/fhirimport. `TestBackupThatOverlappedAChangeOfPersonEndsTheSuspension` covers the marks.
- **Cost:** An export reads up to 4,096 shards twice, and takes up to three times as long beside confirmations. The restore of a backup that overlapped an import reads the file once more.
- **Limits:** No restore can tell whose those lists are, so they need a later backup or the imports. Export misses a change of person whose command stores its shards before the scan, and is still running after it; that source gets a `restored` conflict.
- **Failed attempts:** Ignoring a reassignment that the backup itself has was rejected, because that restores both persons. Appending newer copies of the charts was rejected, because the checksum of a backup in a pipe would no longer match the restored cluster.
