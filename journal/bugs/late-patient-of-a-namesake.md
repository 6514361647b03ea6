# A bound source's first Patient needs only one match

- **ID:** s2import-5. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** South is bound without a Patient. North describes a woman, and east describes her without details. South's Patient, a man with another SSN, is accepted, and the chart serves both persons' allergies. It needs no third source if release 0.6.0 has imported north.
- **Cause:** `checkMember` in `fhirimport/identity/chart.go` accepts a first Patient that matches any bound person, and does not call `hasOtherDetails`.
- **Fix:** Applicants and members pass [one comparison of details](../evidence-of-identity.md#one-comparison-of-details).
- **Test:** `TestFirstPatientOfABoundSourceMustAgreeWithEveryDescription`.
