# A wrong map without Patients fills another source's chart

- **ID:** import6-4. **Promises:** I7. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The allergy enters the other person's chart. The only conflict is `wrong-patient`, for the Patient in its former chart.
- **Cause:** `mergeUnordered` disputes the chart that the Patient leaves, and not the one that its resources enter.
- **Fix:** None yet.
- **Test:** `TestKnownBugWrongMapWithoutPatientsFillsNoChartOfAnotherSource` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
