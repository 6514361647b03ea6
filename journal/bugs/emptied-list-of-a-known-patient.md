# A list lost its entries, and its patient stayed known

- **ID:** s3client-9, s3client-11 and s3client-16. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** A source omitted, deleted or redacted a patient, or the patient was unbound. The search for its allergies had no penicillin and no warning, if the earlier `Patient` stayed (9), a client had added its own (11), or a client had created an allergy (16). A create also ended the error of a type that was never exported.
- **Cause:** The reader took any `Patient` and any entry for proof, and import marked the lists only beside an edited `Patient`.
- **Fix:** See [the rule](../lists-without-imported-entries.md), which also has the cost. Import also marks the emptied lists of a withheld `Patient`, so that accepting that conflict does not make them answers.
- **Test:** `TestListThatHasLostItsImportedEntriesIsNoAnswer`, `TestListOfAWithheldPatientStaysMarkedAfterItsPatientIsKept` and `TestNoDepartureFromAGroupGivesAFalseEmptyAnswer`.
