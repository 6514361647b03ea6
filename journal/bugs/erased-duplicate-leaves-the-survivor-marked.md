# An erased duplicate leaves the survivor marked

- **ID:** s3chart-4. **Status:** open. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** North had replaced a patient by one that only south has. After the duplicate's erasure, the survivor's lists got 409, no conflict was open, and complete exports of both sources changed nothing. Release 0.6.0 does not have this bug.
- **Cause:** The marks are in the `MarkedKeys` of the duplicate's binding, which the erasure removes.
- **Rule that would fix it:** Whatever removes a binding first clears its marks in other charts, or passes them on.
- **Test:** `TestErasureOfADuplicateLeavesNoMarkWithoutAConflict`, which is expected to fail.
