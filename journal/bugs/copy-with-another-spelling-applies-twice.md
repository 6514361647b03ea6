# A copy of a request in another spelling is a new request

- **ID:** 0.6 promises-1, 0.6 promises-5, 0.6 reports-11, 0.6 fhir-9. **Promises:** C2, C8, RQ5. **Status:** fixed.
- **Found by:** model-run testers of the promises, of users' reports and of the FHIR API.
- **Symptom:** A PATCH with `Idempotency-Key: "edit-1"` and its copy with `edit-1` both applied. A create over HTTP and its copy from the command or from Go got a success and a conflict.
- **Cause:** The stored ID is a hash of the caller's text, with its quotes, and of the condition's text, which has `absent-` only over HTTP.
- **Fix:** A call looks for [every spelling](../request-spellings.md) of its request, in the request table, in a batch and in the logs of release 0.4.0.
- **Test:** `TestStore/SpellingsOfARequestApplyOnce` in internal/records, and those in internal/protocol/proposer/copies_test.go.
- **Cost:** Up to three more hashes and lookups for each write. No stored format changes.
- **Failed attempts:** None.
