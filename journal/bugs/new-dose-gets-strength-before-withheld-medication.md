# A new dose gets the old strength while its Medication is withheld

- **ID:** s1fhir-1. **Promises:** I18, I20, FH4. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** One export changes 1 tablet of 5 mg to 5 tablets of 1 mg, and its Medication is redacted or has only an `id`. Import exits with 6, but the API serves 5 tablets of 5 mg without a warning.
- **Cause:** Only the Medication's own record has the conflict. A list copies that record's entry, and did not know that a change of it is withheld.
- **Fix:** A run remembers the versions that the Medications' own records withhold. An entry that the source writes meanwhile is [pinned](../medication-versions.md), to the version of its own export or to an unknown drug. That also covers a Medication of unknown order. Lists whose prescriptions do not change stay readable.
- **Test:** `TestNewDoseGetsNoMedicationFromBeforeAnIncompleteOne`, `TestNewDoseGetsTheUnorderedMedicationOfItsExport` and `TestEachDoseIsServedWithAMedicationThatItsAuthorSaw` in internal/admin/fhirimport.
- **Cost:** One conflict for each such entry, until the Medication arrives or the operator resolves it. No further read.
