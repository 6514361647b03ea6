# A blocked patient's link marks another person's chart

- **ID:** s3chart-5. **Status:** open. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A wrong map row gave a patient with a merge link another person's chart. Import blocked the patient, but that person's allergies got 409, also after the map was corrected. Release 0.6.0 does not have this bug.
- **Cause:** `StatedLinks` opens the conflict in the claimed chart, and `visitMergedCharts` marks that whether or not the patient is bound to it.
- **Rule that would fix it:** A link marks only charts that a binding ties, or has tied, to one of its patients.
- **Test:** `TestLinkOfABlockedPatientDoesNotMarkTheClaimedChart`, which is expected to fail.
