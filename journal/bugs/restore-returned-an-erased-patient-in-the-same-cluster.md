# A restore into the same cluster returned an erased patient to a former chart

- **ID:** s2ops-2. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a move and an erasure, an earlier backup put the patient into the former chart again.
- **Cause:** That of s1erase-5: restore knew an erasure only by its chart.
- **Fix:** The fix of s1erase-5, which skips the lists with entries of an erased patient, covers this case. The ledger keeps the patient, as the README says under that ID.
- **Test:** `TestRestoreReturnsNoErasedPatientToTheFormerChartOfTheSameCluster`, which was written after that fix.
- **Cost:** None.
