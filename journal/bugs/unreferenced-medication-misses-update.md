# A Medication without a prescription missed its update

- **ID:** import-28. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A client deleted a prescription and put it back. The list kept the dose that the source had changed in between.
- **Cause:** Only referenced Medications were merged, although the entry stayed.
- **Fix:** Each Medication that stays in a list is merged.
- **Test:** `TestUnreferencedMedicationIsUpdated` in internal/admin/fhirimport; mutation `unreferenced-medication-is-not-merged`. The find's reproduction
  and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
