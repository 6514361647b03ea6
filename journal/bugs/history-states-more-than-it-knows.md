# History stated more than it knew

- **ID:** 0.6 promises-2, 0.6 promises-7, 0.6 promises-3 = 0.6 archive-15 = 0.6 listed-7. **Status:** fixed. **Found by:** model-run testers of the promises and of the archives, on real processes.
- **Symptom:** A value of a stopped archive was "not kept" (promises-2). A history that lost its older archive between two pages said that it was complete (promises-7). A write that had been read was `replaced` (promises-3).
- **Cause:** A query dropped the other agents' errors once one archive had answered, and the coverage came from the first page alone. A writer sent its adopted proposal again as replaced.
- **Fix:** [The rules of evidence](../history-evidence.md), which also have the cost. The scripts of promises-3 had passed already, because a version that b+1 members have reported as stored is not `replaced`; the writer now says so itself.
- **Tests:** `TestMissingEvidenceNeverChangesADefiniteResult`, `TestValueThatOnlyAStoppedArchiveMayHaveIsUnavailable`, `TestReplacedValueThatItsWriterHasTriedToStoreIsAnOriginal`
