# Tests that the coverage of lists has changed

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestNoSequenceOfExportsGivesAFalseEmptyAnswer`, `TestNoDepartureFromAGroupGivesAFalseEmptyAnswer` | Replaced by `TestNoSequenceOfExportsGivesAShortCompleteList` | They called the deleted proofs, and saw only empty lists. The new model checks each entry on both read paths after every write. | Stricter for short lists. It misses an emptied record of a type that no source exports, which `undone_coverage_test.go` now checks. |
| The tests of proofs in `empty_answer_model_test.go`, `membership_evidence_test.go` and `chart_without_patient_test.go` | Replaced by that model, `TestThirtyNightsNeedNoOperator` and `short_lists_test.go` | Their mechanism is deleted. | Weaker, mostly justified by the deleted proofs. `TestRunningImportKeepsTheAnswersOfEarlierPatients` and `TestEmptyTypeHoldsForLaterPatients` tested promises that remain, and are restored. |
| Every test of package `fhirimport` that uses `newImport`, and of package `backup` that uses `importLines` | Files without a request are a whole server's changes since 1970 | Otherwise all their lists would be unknown, and the models would skip their checks. | As strict: without it the checks would be skipped. Files without a request are now tested only where a test calls `omitRequest`. |
| `TestNoSequenceOfFaultsGivesAWrongChart` | An empty list counts as an answer only if the FHIR API's own check serves it | The model had omitted that check. | Weaker. It hides that a record read serves the empty list of a chart without a verdict; see vacated-list. The erased case is stricter. |
| The tests of joins and returns | They expect the mark without an `out-of-date` conflict, and increments of a `Group` have a roster | A join needs no operator now. | As strict. Each still requires the mark. |
| `TestMarkOfARemovedPatientsListEnds`, `TestRepeatedRemovalOfAnEditedPatientEndsTheMark`, `TestEveryStatedLinkMarksBothChartsUntilItIsResolved`, `TestListThatHasLostItsImportedEntriesIsNoAnswer` | An omitted patient's list stays incomplete, in the first and third until `unbind` | No resolution or write grants coverage. | Stricter: they expect a mark where they expected none. |
| `TestBindingHistories`, "a chart takes no second patient of one source" | With kills, the blocked patient's cause may also be `unproven` | One more write of a shard makes the last attempt a repetition, which finds the chart's new person. The patient is blocked either way. | Slightly weaker, in the cause's label only. Justified. |
| `TestSourcesAreKilledAndImportAgainBesideEdits`, the end-to-end tests of departures and erasures, and `chart_load.py` | `--complete` or a request in place of `--allow-gap` | Their clients read the lists, which `--allow-gap` no longer covers. | As strict. The values and faults are the same. |
| `TestReleasedChartsKeepTheirIDsAndLedgers` | After an undo, the lists of release 0.6.0 are read with `--allow-incomplete` | That ledger proves no coverage. The values are compared as before. | As strict. It also requires the refusal. |
| `TestRollingUpgradeIsLinearizable` | It runs `import convert`, and then expects the same values with `ErrIncomplete` for the two lists imported without a manifest | The upgrade has that step. | As strict for values. The error is the documented result of the conversion. |
| The end-to-end test in `fixed_person_test.go` | `--complete` in place of `--allow-gap` | It reads the lists. | As strict. |
| `TestFHIRResourceThatPatientsShareIsNotAbsent` | Replaced by the tests in `fhirapi/other_charts_test.go` | The rule now holds for every resource that a chart does not remember removing. | As strict for the rule. The case of an unavailable `Patient` has no successor, because a covered list needs no second read. |
| `TestBindingsWithTheMarksOfAMergeHaveAFormatThatEarlierReleasesRefuse` | Deleted | The registry's format now locks out earlier importers. | It was not listed. Its check of a restored merge was lost, and is restored as `TestBackupKeepsTheMarksOfAMerge`. |
| `TestSourceOfAnEarlierReleaseProvesOnlyWhatItHasRecorded`, `TestGroupExportWithoutPatientsProvesNoRemoval` | Deleted | They read the deleted proofs. | They were not listed. Justified; `coverage_conversion_test.go` and the model have their cases. |
| The end-to-end tests in `removed_patient_test.go`, `search_without_patient_test.go` and `unmatched_search_test.go` | Five searches expect 409 in place of 200 or 404 | No export covers those lists. | They were not listed. Stricter for wrong answers, and the rule requires the refusals. |
| `TestNoSequenceOfExportsGivesAShortCompleteList` | An export without a line of allergies sets no day for them if import cannot know its types | The model expected what no input shows; see [the diagnosis](../bugs/coverage-model-fails-some-seeds.md). | Weaker, and justified. Without the change, seeds 1020 and 1411 demand the allergies of a source that has never exported one or named the type, and seed 1995 demands day 3 of a list that is exact for day 1, its last export of allergies. None is a false "complete", and the earlier exports still bind the list. The exception is slightly wider than the rule: import does count such an `--allow-gap` export while the source has no entry of the type. |
