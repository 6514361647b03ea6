# The gateway refused ETags that it had sent, and ignored preconditions

- **Status:** fixed. **Found by:** model-run testers of the FHIR API, of the promises and of public bug reports.

| ID | Symptom | Cause | Fix | Test in internal/gateway |
|---|---|---|---|---|
| 0.6 fhir-6, 0.6 promises-10 | The ETag of a deleted incomplete list always got 412, and its FHIR search `invalid_list`. | Reads took the record for present, and writes for absent. | It is absent for both, and its 200 has the ETag of that absence. A 404 would hide the gap. | `TestDeletedIncompleteListHasTheETagOfItsAbsence` |
| 0.6 promises-9, 0.6 reports-13 | A watch from a write's `"replaced"` got 400. | That ETag names no version. | The watch returns the record at once, because it has changed. | `TestWatchFromAReplacedWriteReturnsTheRecord` |
| 0.6 reports-14 | A FHIR update with `If-None-Match: *` replaced the resource. `Accept` overrode `_format`. | The API read neither. | A precondition that the API does not evaluate gets 400, and `_format` decides. | `TestFHIRIgnoresNoPrecondition`, `TestFormatParameterOverridesAccept` |

- **Cost:** The new refusals.
