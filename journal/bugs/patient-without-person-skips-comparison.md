# A patient without a person skips the comparison with a client's Patient

- **ID:** s4chart-2. **Promise:** I14, and the comparison of each changed chart in docs/import-identity.md. **Status:** fixed, except for the limit below, which has no expected-failure test. **Found by:** a model-run tester of import's comparison of persons.
- **Symptom:** A client replaced a chart's `Patient` with another person's. An increment with an allergy of a row with `same_as` exited with 0, and the other person's chart served that allergy. So did one from a second source that exports no Patients. Release 0.6.0 has this bug too.
- **Cause:** `needsRequests` (bindings.go), `listComparisons` (indirect_changes.go) and `checkMember` (identity/chart.go) compare only if the patient's own binding has a person.
- **Fix:** A patient without a person is compared by the persons that are bound to its chart. A duplicate makes import compare its original instead, so that one conflict covers both.
- **Test:** `TestIncrementOfADuplicateComparesTheClientsPatient` and `TestSourceWithoutPatientsComparesTheClientsPatient`.
- **Cost:** One read of the `Patient` record for each such patient of an export; not measured.
- **Limit:** If no bound patient has a person, there is nothing to compare. Former members do not count, because the chart may have been reassigned.
