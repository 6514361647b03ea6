# A new dose gets the old strength while its Medication is withheld

- **ID:** s1fhir-1. **Promises:** I18, I20, FH4. **Status:** open.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** One export changes 1 tablet of 5 mg to 5 tablets of 1 mg, and its Medication is redacted or has only an `id`. Import exits with 6, but the API serves 5 tablets of 5 mg without a warning.
- **Cause:** Only the Medication's own record has the conflict. A list copies that record's entry, and does not know that a change of it is withheld.
- **Fix:** None. Each list that references the Medication needs a mark while that conflict is open, so opening and closing it must visit those lists.
- **Test:** `TestKnownBugNewDoseGetsTheStrengthBeforeAWithheldMedication` in internal/admin/fhirimport.
- **Cost:** None.
