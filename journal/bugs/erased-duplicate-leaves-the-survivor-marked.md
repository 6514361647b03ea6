# The erasure of a duplicate left the survivor unreadable

- **ID:** s3chart-4. **Promise:** I20, I11. **Status:** fixed. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A duplicate was erased while its `patient-merged` conflict was open. The lists of the survivor, whom only another source had, got 409 for good, without a conflict.
- **Cause:** The duplicate's binding tracked those marks, and the erasure removed it. No release had this bug.
- **Fix:** An erased binding keeps its `MarkedKeys` in other charts, and nothing else. The source's next command clears the marks and removes the binding, also if its export still has the erased patient.
- **Test:** `TestErasureOfADuplicateLeavesNoMarkWithoutAConflict`, `TestMarksOfAnErasedDuplicateEndWithTheNextCommand`.
- **Cost:** The survivor is unreadable until that command. So long, the ledger has those keys under the hash of the erased patient's ID.
- **Rejected:** The erasure cannot clear the marks itself. A chart has one mark for all of a source's merges, and another may be open.
