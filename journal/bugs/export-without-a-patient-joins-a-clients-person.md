# An export without a Patient joined a client's other person

- **ID:** unrepeated-patient. **Status:** fixed.
- **Found by:** seed 7220033 of `TestNoSequenceOfFaultsGivesAWrongChart`. It was not run on real processes.
- **Symptom:** A source removes a patient, and a client stores another person in the empty chart. The source's next export has an allergy of its patient, which import stored beside that person without a conflict.
- **Cause:** For an unchanged binding, import read the chart's `Patient` only if the export had one.
- **Fix:** It reads that record for each patient of the export whose person it knows.
- **Cost:** One read for each such patient of an export that does not repeat its `Patient`. The time was not measured.
- **Test:** That seed is one of `failedSeeds`.
