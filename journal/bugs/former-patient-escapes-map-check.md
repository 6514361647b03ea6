# A wrong map was not compared with a Patient that had left its chart

- **ID:** import-lead-6. **Promises:** I7. **Status:** fixed.
- **Found by:** a lead of a model-run tester of import, reproduced in a Go test.
- **Symptom:** A wrong map put allergies into another person's chart after `--take-source` of the Patient's `wrong-patient`, after an export omitted the Patient, or if the moved Patient had no name.
- **Cause:** Only a present Patient's row supplied an incoming person, and any Patient in the export disabled that comparison.
- **Fix:** A former row supplies its person until the new chart's ledger has one for that source ID. A nameless Patient no longer disables the comparison.
- **Test:** `TestWrongMapIsComparedWithAFormerPatient` and `TestFormerPatientDisputesNoChartOfACorrectMap` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** One read for each such Patient in each import. If the two are one person, the chart is withheld until an export has the named Patient.
- **Failed attempts:** None.
