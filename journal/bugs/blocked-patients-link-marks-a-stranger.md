# A blocked patient's link made another person's chart unreadable

- **ID:** s3chart-5. **Promise:** I21, I14. **Status:** fixed for the patient that has the link, and open for the one that it names. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A wrong row of the map gave a patient with a `replaces` link another person's chart. That person's lists got 409, also after the correction.
- **Cause:** The conflict is stored under the claimed chart, and that was marked whether or not it had admitted the patient. No release had this bug.
- **Fix:** That chart is marked only if the patient is or was its member. The patient's bound chart is marked too, which it was not while the patient claimed another.
- **Test:** `TestLinkOfABlockedPatientDoesNotMarkTheClaimedChart`, `TestLinkOfABlockedPatientLeavesItsClaimedChartUnmarked` and `TestLinkOfABlockedPatientMarksItsBoundChart`.
- **Cost:** Each command reads two more records for each open merge.
- **Open:** If the wrong row is that of the link's target, the chart in that row is marked until the conflict is resolved. `TestLinkToABlockedPatientLeavesItsClaimedChartUnmarked` is expected to fail.
  The link has only the mapped ID, as in s3client-20, and may rightly name a chart in which the source has no patient. Skipping the charts that the command blocks was considered and not built: the marks would come with the corrected map, and a true survivor that awaits its confirmation would read as empty.
