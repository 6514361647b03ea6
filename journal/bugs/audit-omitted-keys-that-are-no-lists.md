# `audit --patient` omitted the chart's keys that are no FHIR lists

- **ID:** 0.6 user-14. **Status:** fixed.
- **Found by:** a model-run tester of users' tasks.
- **Symptom:** A read of `Patient/1/note` was not listed, and the command exited with 0.
- **Cause:** It asked only for the 69 keys that it could compute.
- **Fix:** Each archive returns one value of every record that was read since T, from which the command takes the keys. It reads a record from the servers only if it exists and no archive has a value. If that fails, the whole period is a gap. A scan of the cluster was rejected, because it would add a read to every patient's audit.
- **Tests:** `TestStolenWorkstationIsListedAndReverted` in test/e2e, and `TestScanListsEachRecordThatWasReadSinceATime` in internal/history/archive.
- **Cost:** The command transfers one value for each record and day with a read, from each archive. Its own reads appear in later audits.
- **What failed:** The first fix also read the keys that were never written, so one patient's audit added `admin` rows to those of others, which a soak's checker refused. The command now lists the partition, which no journal records, and skips those keys (`TestAuditAddsNoReadToAChartThatDoesNotExist`). It still reads an existing record of which no archive has a value, and that read appears in the audit of the record's chart.
