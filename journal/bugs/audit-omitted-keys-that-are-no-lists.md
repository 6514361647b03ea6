# `audit --patient` omitted the chart's keys that are no FHIR lists

- **ID:** 0.6 user-14. **Status:** fixed.
- **Found by:** a model-run tester of users' tasks.
- **Symptom:** A read of `Patient/1/note` was not listed, and the command exited with 0.
- **Cause:** It asked only for the 69 keys that it could compute.
- **Fix:** Each archive returns one value of every record that was read since T, from which the command takes the keys. It reads a record from the servers only if no archive has a value. If that fails, the whole period is a gap. A scan of the cluster was rejected, because it would add a read to every patient's audit.
- **Tests:** `TestStolenWorkstationIsListedAndReverted` in test/e2e, and `TestScanListsEachRecordThatWasReadSinceATime` in internal/history/archive.
- **Cost:** The command transfers one value for each record and day with a read, from each archive. Its own reads appear in later audits.
- **Open:** Those reads include other charts' keys that were read but never written, so auditing one patient adds true but unrelated `admin` rows to others' audits. The checker of a soak with faults refused 11 audits; the two that it printed differed only by such a row. A listing of record IDs, which no journal records, could skip the keys that do not exist.
