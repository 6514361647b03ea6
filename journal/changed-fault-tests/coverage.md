# Tests that the coverage of lists has changed

| Test | Change | Why |
|---|---|---|
| `TestNoSequenceOfExportsGivesAFalseEmptyAnswer`, `TestNoDepartureFromAGroupGivesAFalseEmptyAnswer` | Replaced by `TestNoSequenceOfExportsGivesAShortCompleteList` | They called the deleted proofs, and saw only empty lists. The new model checks each entry on both read paths after every write. |
| The tests of proofs in `empty_answer_model_test.go`, `membership_evidence_test.go` and `chart_without_patient_test.go` | Replaced by that model, `TestThirtyNightsNeedNoOperator` and `short_lists_test.go` | Their mechanism is deleted. |
| Every test of package `fhirimport` that uses `newImport`, and of package `backup` that uses `importLines` | Files without a request are a whole server's changes since 1970 | Otherwise all their lists would be unknown, and the models would skip their checks. |
| `TestNoSequenceOfFaultsGivesAWrongChart` | An empty list counts as an answer only if the FHIR API's own check serves it | The model had omitted that check. |
| The tests of joins and returns | They expect the mark without an `out-of-date` conflict, and increments of a `Group` have a roster | A join needs no operator now. |
| `TestMarkOfARemovedPatientsListEnds`, `TestRepeatedRemovalOfAnEditedPatientEndsTheMark`, `TestEveryStatedLinkMarksBothChartsUntilItIsResolved`, `TestListThatHasLostItsImportedEntriesIsNoAnswer` | An omitted patient's list stays incomplete, in the first and third until `unbind` | No resolution or write grants coverage. |
| `TestBindingHistories`, "a chart takes no second patient of one source" | With kills, the blocked patient's cause may also be `unproven` | One more write of a shard makes the last attempt a repetition, which finds the chart's new person. The patient is blocked either way. |
| `TestSourcesAreKilledAndImportAgainBesideEdits`, the end-to-end tests of departures and erasures, and `chart_load.py` | `--complete` or a request in place of `--allow-gap` | Their clients read the lists, which `--allow-gap` no longer covers. |
| `TestReleasedChartsKeepTheirIDsAndLedgers` | After an undo, the lists of release 0.6.0 are read with `--allow-incomplete` | That ledger proves no coverage. The values are compared as before. |
| `TestRollingUpgradeIsLinearizable` | It runs `import convert`, and then expects the same values with `ErrIncomplete` for the two lists imported without a manifest | The upgrade has that step. |
| The end-to-end test in `fixed_person_test.go` | `--complete` in place of `--allow-gap` | It reads the lists. |
| `TestFHIRResourceThatPatientsShareIsNotAbsent` | Replaced by the tests in `fhirapi/other_charts_test.go` | The rule now holds for every resource that a chart does not remember removing. |
