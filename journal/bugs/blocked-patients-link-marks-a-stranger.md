# A blocked patient's link made another person's chart unreadable

- **ID:** s3chart-5. **Promise:** I21, I14. **Status:** fixed. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A wrong row of the map gave a patient with a `replaces` link another person's chart. That person's lists got 409, also after the correction.
- **Cause:** The conflict is stored under the claimed chart, and that was marked whether or not it had admitted the patient. No release had this bug.
- **Fix:** That chart is marked only if the patient is or was its member. The patient's bound chart is marked too, which it was not while the patient claimed another.
- **Test:** `TestLinkOfABlockedPatientDoesNotMarkTheClaimedChart`, `TestLinkOfABlockedPatientLeavesItsClaimedChartUnmarked` and `TestLinkOfABlockedPatientMarksItsBoundChart`.
- **Cost:** Each command reads two more records for each open merge.
- **The link's target:** If the wrong row was that of the target, the link had only the mapped ID. It now has the source's ID, like [every reference to a blocked patient](reference-to-a-blocked-patient.md), and marks only the charts that hold that patient.
  A true survivor's chart is thus marked once it has admitted the patient. Until then it lacks all of that patient's entries without a mark, as for every blocked applicant.
  The tests are `TestLinkToABlockedPatientLeavesItsClaimedChartUnmarked` and `TestConfirmationOfALinksTargetMarksItsChart`.
