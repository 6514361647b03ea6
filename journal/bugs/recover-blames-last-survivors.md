# `recover` could not recover a large partition from b survivors, and offered `--ignore` for them

- **ID:** admin-17. **Promises:** T6, T8. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** With 17,000 records in one partition, the command failed and named the only two servers that had data.
- **Cause:** It applied the agents' limits against forged listings: 64 pages without a vouched record, and 4,096 undecided records.
- **Fix:** The partitions of a batch share a limit of 262,144 undecided records, which fit in one request, and a partition that exceeds its share gets a batch of its own. Beyond that, the error says to keep the copies.
- **Test:** `TestRecoverKeepsALargePartitionOfTheLastSurvivors` in internal/harness/simulation; mutation `oversized-partition-fails`. The find's reproduction and its control pass.
- **Cost:** A liar that lists records without end costs up to 1,024 pages more in each run.
- **Failed attempts:** None.
