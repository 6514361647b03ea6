# A chart whose patient has left admits a namesake

- **ID:** s2import-12. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** North unbinds a patient whom it described without details. A clerk stores her Patient with her gender and SSN. A wrong map binds a man with another SSN, and the chart serves both persons' allergies. The same happens if north has corrected his details to hers, and then omits her.
- **Cause:** `checkApplicant` in `fhirimport/identity/chart.go` calls `hasOtherDetails` only if a patient is bound. A member keeps withdrawn details, and only the record has the current ones.
- **Proposed rule:** Compare the record in every case, and store a member's current details beside its accumulated ones.
- **Test:** `TestKnownBugWithdrawnDetailsOfARemovedPatientAdmitANamesake`.
