# A recovery lost a departure, and history served the patient

- **ID:** s2ops-4. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After lost disks and a restore, clients read an undone patient in the chart's history, also after that patient's erasure.
- **Cause:** An absent record counted as no departure, while the archives kept the values.
- **Fix:** Before it serves a version from before a recovery, the reader compares the chart's record with the last that the archives know. If they differ, it withholds all such versions. An erasure reads the lost records too. Withholding them in every chart was rejected, because few charts have a departure.
- **Test:** `TestDepartureOutlastsARecovery` in test/e2e.
- **Cost:** One more query of the archives for a history call that reaches such a version. A later departure, or any patient's erasure after a restore of that record, also makes the two differ.
