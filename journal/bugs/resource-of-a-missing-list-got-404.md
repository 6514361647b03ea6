# A resource of a missing list got 404

- **ID:** s3client-5. **Promises:** FH4, FH9. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** After the deletion of an imported list, its search got 409, but a read or update of one of its allergies got 404.
- **Cause:** The gateway checked the `Patient` only for a successful rendering or a create.
- **Fix:** Every 404 from a list without entries needs the proof of an empty search.
- **Test:** `TestFHIRResourceOfAnUnprovenListIsNotAbsent` in internal/gateway.
- **Cost:** Such a 404 takes the reads of that proof.
- **Failed attempts:** None.
