# A read of a Patient hid another hospital's report of death

- **IDs:** 0.6 fhir-10, 0.6 user-10. **Promises:** FH1, FH8. **Status:** fixed.
- **Found by:** model-run testers of the FHIR API and of the manual.
- **Symptom:** South exported a death. The read and the search returned only north's older Patient.
- **Cause:** The API served the first entry, and import sorts by the source's name.
- **Fix:** It serves the Patient that reports a death, or else the newest. That contains the differing ones, and links to them.
- **Rejected:** The newest alone would hide the death after north's next change of address. A merge by member would serve a resource that no source has stated. A read cannot carry an `OperationOutcome`.
- **Tests:** `TestPatientShowsEverySourcesDescription` and `TestCombinedPatientKeepsLabelsAndReferences` in internal/fhirapi. They replace `TestChartHasOnePatient`.
- **Cost:** A larger response for such patients.
