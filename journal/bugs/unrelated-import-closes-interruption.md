# An unrelated import closed `interrupted-import`

- **ID:** clients1-11. **Promises:** I4, I11. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** 89 charts kept an Observation whose subject a killed import had corrected to a Location.
- **Cause:** A resource without a patient did not count toward the types that the run changes.
- **Fix:** It counts if its type can have a patient.
- **Test:** `TestUnrelatedImportFinishesNoInterruptedOne` in internal/admin/fhirimport; mutation `resource-without-patient-has-no-type`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
