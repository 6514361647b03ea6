# A map without a merged patient raised a false `wrong-patient`

- **ID:** clients1-17. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** The next export's map lacked the `same_as` row, and that patient's correct allergy was a conflict.
- **Cause:** The ledger did not record `same_as`.
- **Fix:** A row records it, and follows that patient if a map lacks its own.
- **Test:** `TestMapWithoutAMergedPatientContradictsNothing` in internal/admin/fhirimport; mutation `row-forgets-same-as`. The find's reproduction and its
  control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores. An older row gets it when an export next has the resource.
- **Failed attempts:** None.
