# An unrelated import removed the ingredient of a kept compound prescription

- **ID:** import2-12. **Promises:** I8. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** Its `itemReference` dangled, with exit code 0.
- **Cause:** The references of a Medication that only a client's entry needs were not followed.
- **Fix:** They are.
- **Test:** `TestKeptPrescriptionKeepsItsMedications` in internal/admin/fhirimport; mutation `kept-ingredient-is-removed`. The find's reproduction and its
  control pass.
- **Cost:** None known.
- **Failed attempts:** None.
