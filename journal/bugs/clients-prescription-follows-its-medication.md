# A prescription that was created before the upgrade changes its strength

- **ID:** s1fhir-9. **Promises:** FH10, FH16. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A gateway of release 0.6.0 creates a prescription of 4 tablets that references an imported Medication of 1 mg. An import changes that to 5 mg and exits with 0, and the list has 4 tablets of 5 mg.
- **Cause:** A [pin](../medication-versions.md) applied only to the source's entries. The API's refusal of such a reference protects only new prescriptions.
- **Fix:** Every entry that references a changed or deleted Medication of the source is pinned, whoever wrote it. A client's entry gets no conflict, because the source says nothing about it.
- **Test:** `TestClientsPrescriptionKeepsItsMedication` and `TestEachDoseIsServedWithAMedicationThatItsAuthorSaw` in internal/admin/fhirimport.
- **Cost:** Import rewrites a client's entry: its reference becomes a contained copy, which an undo leaves.
