# A Patient record that was no Bundle admitted another person

- **ID:** import8-6. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A second source's allergy entered the chart, and `--take-source` of `not-a-bundle` made its Patient the only one.
- **Cause:** Neither a skipped nor a replaced list was compared with the other sources' ledgers.
- **Fix:** Both are, and so is the bare value itself (see import8-5).
- **Test:** `TestBarePatientAdmitsNoOtherPerson` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_recorded_person.go.
- **Cost:** Such a list reads one shard of each other source.
- **Failed attempts:** None.
