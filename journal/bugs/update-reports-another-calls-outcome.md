# Update reports the unknown outcome of another call

- **ID:** 0.6 ballots-3, 0.6 fhir-20. **Promises:** R6, C4. **Status:** fixed.
- **Found by:** model-run testers of ballots and of the FHIR API.
- **Symptom:** The function of an `Update` returned the `ErrOutcomeUnknown` of another record's write. The `Update` had stored nothing, but its error matched `ErrOutcomeUnknown`.
- **Cause:** The proposer looked for its own `ErrEntryEvicted` before it recognized an error of the function.
- **Fix:** It recognizes the function's error first.
- **Test:** `TestErrorOfTheChangeDoesNotDecideTheOutcome` in internal/protocol/proposer.
- **Cost:** None.
- **Failed attempts:** None.
