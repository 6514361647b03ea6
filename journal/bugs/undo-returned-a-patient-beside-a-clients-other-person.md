# An undo returned a patient beside another person whom a client had stored

- **ID:** erasure-model-1. **Status:** fixed.
- **Found by:** seed 6100121 of `TestNoSequenceOfFaultsGivesAWrongChart`.
- **Symptom:** After an unbind, a client's `Patient` and the unbind's undo, the chart had both persons.
- **Cause:** An undo checked only the other sources' patients.
- **Fix:** It is refused if a client's entry contradicts the returning patient, unless a confirmation has accepted that entry.
- **Test:** `TestUndoReturnsNoPatientToAChartInWhichAClientHasStoredAnother`.
- **Cost:** One read for each returning patient.
