# A wrong map without Patients fills another source's chart

- **ID:** import6-4. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The allergy enters the other person's chart. The only conflict is `wrong-patient`, for the Patient in its former chart.
- **Cause:** `mergeUnordered` disputes the chart that the Patient leaves, and not the one that its resources enter.
- **Fix:** The plan passes each remapped Patient's person to its new chart. If that has only other people, the run withholds its changes there.
- **Test:** `TestWrongMapWithoutPatientsFillsNoChartOfAnotherSource` in internal/admin/fhirimport; mutation `remapped-patient-enters-any-chart`. The find's
  reproduction and its control pass.
- **Cost:** One read for each remapped Patient. A person that a ledger of release 0.3.0 has not recorded yet counts as another. A patient whose
  Patient the source has never supplied cannot be compared.
- **Failed attempts:** None.
