# A prescription that was created before the upgrade changes its strength

- **ID:** s1fhir-9. **Promises:** FH10, FH16. **Status:** open.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** A gateway of release 0.6.0 creates a prescription of 4 tablets that references an imported Medication of 1 mg. An import changes that to 5 mg and exits with 0, and the list has 4 tablets of 5 mg.
- **Cause:** A [pin](../medication-versions.md) applies only to the source's entries. The API's refusal of such a reference protects only new prescriptions.
- **Fix:** None. A client's entry has no row in the ledger, so a pin of it would have no conflict and no undo step.
- **Test:** `TestKnownBugClientsPrescriptionFollowsItsMedication` in internal/admin/fhirimport.
- **Cost:** None.
