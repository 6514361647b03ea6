# A new cluster kept an erased patient in the former chart

- **ID:** s1erase-5. **Status:** fixed for the lists, their history and the undo logs, open for the binding.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** A backup from before a patient's move is restored into a new cluster after the erasure. `restore` and `erase status` exit with 0, and the patient is the former chart's current value. After a second, later backup, the archive keeps those values.
- **Cause:** The log's erasures name only the last chart, and `loadLog` drops another cluster's `FormerLists`.
- **Fix:** The list of erasures names the sources' patients of each erased chart. Restore skips and [marks](../restored-persons.md) each list in which the backup's ledger has such a patient, also in the backup's own cluster.
  If an earlier restore has already written that list, the erasure stays unfinished. Its adoption destroys the history of the other cluster's former lists, if a restore has written them here.
  The repetition that ends a restore removes such a patient's steps from the restored undo logs. Once the patient is unbound, an erasure removes the binding too.
- **Test:** `TestRestoredUndoLogHasNoErasedPatientInTheFormerChart`, `TestRestoreSkipsAnErasedPatientsListsInTheFormerChart`, `TestAdoptedErasureCoversAFormerChartThatWasRestoredEarlier` and `TestRestoreReturnsTheFormerChartFromABackupThatFollowsTheMove` in internal/admin/fhirimport.
- **Cost:** A skipped list also lacks its other patient's entries, until the imports are repeated. The list of erasures keeps a hash of each source's patient ID. That list and the log each have one more field, which release 0.6.0 ignores.
- **Open:** The restored ledger still binds the patient to the former chart, although import blocks that binding. Deleting it alone would not help: the next import derives it from the ledger's rows, and only an unbinding takes those and the chart's member out together. `TestRestoredLedgerHasNoErasedPatientInTheFormerChart` is expected to fail. An erasure by release 0.6.0 names no patients.
- **Built and dropped:** The repetition that ends a restore deleted that binding, and every row that may belong to an erased patient. The expected failure then passed, but three tests failed.
  In `TestMarksOfAnErasedDuplicateEndWithTheNextCommand`, a list kept its incomplete mark. In two others, `import unbind` no longer knew the patient, although only that command releases the chart's member.
  A fix needs a whole unbinding inside restore, which is a run of the source with its own undo log and departures.
- **Since 0.8.0:** An erasure [is final](../final-erasure.md). docs/known-issues.md says what remains of this bug.
