# An undo added the source's Medication beside a client's own

- **ID:** clients4-11. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The list had two `Medication/1`, with exit code 0.
- **Cause:** Every reference of a client's entry was taken for one to the source's Medication.
- **Fix:** It is not if both the entry and a resource with that name have a client's `fullUrl`. That holds for imports too.
- **Test:** `TestClientsOwnMedicationIncludesNoneOfTheSource` in internal/admin/fhirimport; mutation `clients-medication-is-ignored`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
