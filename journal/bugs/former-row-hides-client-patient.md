# A former row disabled the comparison with a client's recorded Patient

- **ID:** core12-3. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the core and of import.
- **Symptom:** After a wrong map and its correction, the same wrong map filled the chart of a client's Patient.
- **Cause:** `receivesOtherPerson` left a person with any row to `checkPatient`, which judges only the rows that claim the chart.
- **Fix:** Only those rows are exempt. A shard with `ClientPatients` or `IncomingPersons` also has format 3 now, so that release 0.3.0 cannot drop them.
- **Test:** `TestFormerRowDisablesNoComparisonWithAClientPatient` and `TestShardWithTheRecordedPersonsOfADisputeHasTheDisputeFormat` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** Release 0.3.0 cannot import a source that has disputed a client's Patient.
- **Failed attempts:** None.
