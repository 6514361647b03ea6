# A chart whose patient has left admits a namesake

- **ID:** s2import-12. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** North unbinds a patient whom it described without details. A clerk stores her Patient with her gender and SSN. A wrong map binds a man with another SSN, and the chart serves both persons' allergies. The same happens if north has corrected his details to hers, and then omits her.
- **Cause:** `checkApplicant` in `fhirimport/identity/chart.go` calls `hasOtherDetails` only if a patient is bound. A member keeps withdrawn details, and only the record has the current ones.
- **Fix:** [The comparison of details](../evidence-of-identity.md#one-comparison-of-details) applies to every applicant. It covers former members, and each withdrawn detail of a member without an entry.
  The applicant had the same fault: its own withdrawn details could match the chart.
- **Test:** `TestNamesakeGetsNoChartWhosePatientHasLeft` and `TestApplicantIsComparedByItsCurrentDetails`.
- **Cost:** A correct map needs a confirmation if the chart's source has corrected a detail and has then removed its `Patient`.
