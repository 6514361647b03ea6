# A map with two swapped rows turned each chart into the other person

- **ID:** import2-11. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** Chart 1 was the other patient, with a clinician's entry for the first, and exit code 0.
- **Cause:** Only versions of one source ID were compared.
- **Fix:** A Patient's removal is `patient-replaced` too if the export puts another person into that list.
- **Test:** `TestSwappedMapRowsReplaceNoPatient` in internal/admin/fhirimport; mutation `leaving-patient-is-not-compared`. The find's reproduction and its
  control pass.
- **Cost:** Correcting such a map needs `--take-source`. Until then the moved resources stay in their earlier chart.
- **Failed attempts:** None.
