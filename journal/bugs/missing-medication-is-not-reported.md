# `missing-medication` closed by itself, or never opened

- **ID:** import-29. **Promises:** I11, I2. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A mapped prescription without an `id` lost the conflict, and a conditional reference never had one.
- **Cause:** The entry's name came from its rewritten content, and a reference that is not literal was skipped.
- **Fix:** The name comes from the `fullUrl`. Every `medicationReference` without a `display` must resolve, or name a contained resource.
- **Test:** `TestPrescriptionWithoutADrugStaysAConflict` in internal/admin/fhirimport; mutation `unresolvable-medication-is-not-reported`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
