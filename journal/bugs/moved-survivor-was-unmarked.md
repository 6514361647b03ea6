# A survivor that moved to another chart lost the marks of its merge

- **ID:** moved-survivor. **Status:** fixed. **Found by:** a review of the rule for merged patients.
- **Symptom:** While a `patient-merged` conflict was open, the survivor was confirmed into another chart, whose empty lists were then unmarked.
- **Cause:** The conflict names the charts that its patients had at the time of the link.
- **Fix:** The present charts of those charts' former patients are marked too. That costs a read for each chart and former patient, and can mark the chart of an unrelated former patient until the resolution.
- **Test:** `TestMarksOfAMergeFollowAPatientIntoAnotherChart`.
