# `audit` omitted reads that were over a minute after the listed one

- **ID:** 0.6 archive-11. **Status:** fixed.
- **Found by:** a model-run tester of archives.
- **Symptom:** Reads at 0, 52 and 75 s gave one row. After a pause of the archive, a read was in no row.
- **Cause:** The archive merged reads until its votes expired, and the command merged the results for another minute.
- **Fix:** The archive merges for 25 s from the event's time, and the command for 35 s.
- **Tests:** `TestReadIsMergedOnlyIntoARecentEvent` in internal/history/archive, and `TestListedReadStandsOnlyForTheReadsOfOneMinute` in internal/history.
- **Cost:** A constant reader has an event every 25 s instead of every 24 to 48 s. Events that release 0.6.0 has stored still stand for up to 48 s.
