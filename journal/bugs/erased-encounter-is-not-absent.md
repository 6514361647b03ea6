# An erased Encounter is not absent

- **ID:** s4gap-12. **Promise:** ER4. **Status:** fixed. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** After the erasure of a chart, the read of its Encounter got 409 `not_in_chart`, which says that it may be in another chart. The manual of erasure promises "not found" or an unknown patient.
- **Cause:** `selectPatientFailure` prefers the absence to `unknown_patient`, and that absence is no longer a 404.
- **Fix:** `unknown_patient` takes precedence over `not_in_chart`.
- **Test:** `TestSharedResourceOfAnUnknownPatientIsAbsent`.
- **Cost:** None.
