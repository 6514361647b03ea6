# A corrected map raised no `wrong-patient` for a resource of several patients

- **ID:** import-16. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An Appointment of two patients stayed in the wrong chart, with exit code 0.
- **Cause:** The ledger recorded a patient only for a resource with exactly one reference.
- **Fix:** Each list's row records the patient who puts the resource there.
- **Test:** `TestCorrectedMapReportsAResourceOfSeveralPatients` in internal/admin/fhirimport; mutation `shared-resource-has-no-patient`. The find's
  reproduction and its control pass.
- **Cost:** An older row gets its patient when an export next has the resource.
- **Failed attempts:** None.
