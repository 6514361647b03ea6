# After the undo of a `--take-source`, the next export swapped two people

- **ID:** clients4-2. **Promises:** I7, I11, I12. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** One patient's chart became the other's, with exit code 0.
- **Cause:** A swapped map added the second Patient, and only the removal of the first was `patient-replaced`. Import recognized that by the run's own
  changes, which an undo lacks, and later took the removal for the remedy of `other-person`.
- **Fix:** One rule on the ledger's rows decides: a Patient that contradicts those which the source has or had in the chart is `patient-replaced`, and
  is not stored. Its predecessor stays for as long.
- **Test:** `TestSwappedMapChangesNoChartWithoutAConfirmation` in internal/admin/fhirimport; mutation `leaving-patient-is-not-compared`. The find's
  reproduction and its control pass.
- **Cost:** A second person of the same source needs `--take-source`, where `other-person` needed `--keep-stored`.
- **Failed attempts:** None.
