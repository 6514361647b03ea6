# A conditional write replaces an import that release 0.1.0 abandoned, without a conflict

- **ID:** KB16 (first part). **Promises:** C1. **Status:** fixed with ballots.
- **Found by:** an earlier model-run review.
- **Symptom:** The import becomes readable between the first step of a creation and its end. The creation still succeeds.
- **Cause:** Absence and all imports of that release share one successor.
- **Fix:** With ballots, the creation's promise refuses the import's write-back. A reader must then adopt the import in a higher ballot, which preempts the creation. So no catch-up has to commit or remove pending imports.
  With auxiliary registers, no fix is possible in the writer alone. Its value can be completed by anyone from its proposal on, and a read can return the import after that. The import was never acknowledged, so no confirmed write is lost.
- **Test:** `TestCreationConflictsWithALateImportOfTheFirstRelease` in internal/harness/simulation is expected to fail. `TestCreationInABallotConflictsWithALateImportOfTheFirstRelease` passes.
- **Cost:** None so far.
- **Failed attempts:** Reading the record again after the promise made the test pass, for a seventh round trip in every creation. It failed once the test revealed the import one step later, and was undone. A slot for each import would let such an import replace a clinician's edit at any later time (mutation `slot-per-import`).
  Not built: beside that second read, every read of a record that release 0.1.0 imported would read the promise register, and run a ballot if it found a promise.
