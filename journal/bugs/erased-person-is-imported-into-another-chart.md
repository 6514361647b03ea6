# An erasure covers a chart, and not a person

- **ID:** 0.6 listed-10. **Status:** open. The history of a former chart is [fixed](../departures.md).
- **Found by:** a model-run reader of the manual's limits.
- **Symptom:** A patient map that names a new chart imports an erased patient again. A resource in another chart that mentions the patient stays.
- **Cause:** The list of erasures has only chart IDs and keys. An erasure destroys the bindings, which alone connect a source's patient to the chart.
- **Fix:** None was attempted. The list would need keyed digests of the sources' patient IDs, and a way to admit a returning patient.
- **Test:** `TestErasedPatientIsImportedIntoNoOtherChart` in internal/admin/fhirimport is expected to fail.
