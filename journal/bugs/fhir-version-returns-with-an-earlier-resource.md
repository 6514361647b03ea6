# A FHIR version returned with an earlier resource, and changed with white space

- **IDs:** 0.6 fhir-11, 0.6 fhir-8. **Promises:** FH13, FH14. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API.
- **Symptom:** A patch put an order back on hold by storing the earlier resource, and a late copy of the update made it active again. After a client had saved a list with spaces, the update of an unchanged resource got 412.
- **Cause:** `versionId` was a hash of the resource's bytes.
- **Fix:** It is a hash of import's digest of the resource, and it [skips the versions that updates have replaced](../fhir-repetitions.md). If a whole earlier list returns, a tag in the request table shows the repetition.
- **Tests:** `TestVersionDoesNotReturnWithAnEarlierResource` and `TestReformattingAListChangesNoVersion` in internal/fhirapi, `TestLateFHIRCopyDoesNotUndoTheReturnOfAnEarlierList` in internal/gateway, and `TestUpdateTags` in internal/records.
- **Cost:** An updated list has an extension in its `meta`, of up to 4.4 KB. Every `versionId` changes with the upgrade, which causes a 412 for an edit that spans it. A response canonicalizes each resource that it serves:
  rendering a search of 900 prescriptions took 28 to 32 ms instead of 10 to 11 ms, in three alternating runs on a busy machine.
