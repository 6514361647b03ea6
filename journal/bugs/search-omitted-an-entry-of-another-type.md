# A search omitted an entry of another type

- **ID:** s3client-15. **Promises:** FH4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A client stored an `Allergyintolerance`, a nested Bundle or an `OperationOutcome` in an allergy list. The search had the total 0.
- **Cause:** The API skipped every well-formed type.
- **Fix:** It skips only the types of a chart and a few supporting ones, such as `Practitioner`, and otherwise refuses the list.
- **Test:** `TestListWithAnEntryThatMayHideAResourceIsRefused` in internal/fhirapi.
- **Cost:** A client that keeps other types in a list must move them.
- **Failed attempts:** None.
