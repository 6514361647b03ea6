# An older export added a resource that a newer one had taken from its patient

- **ID:** import-14. **Promises:** I10, I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An Observation whose subject was corrected to a Location entered a chart from a late export, with exit code 0.
- **Cause:** Nothing was recorded for a new resource without a patient.
- **Fix:** It gets a row outside the lists, like a deletion that precedes its resource, if its type can have a patient.
- **Test:** `TestOlderExportAddsNoResourceThatLeftItsPatient` in internal/admin/fhirimport; mutation `resource-without-patient-gets-no-row`. The find's
  reproduction and its control pass.
- **Cost:** One ledger row and one read for each such resource.
- **Failed attempts:** None.
