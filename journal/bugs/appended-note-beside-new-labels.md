# An appended note conflicts with the source's new labels

- **ID:** s3client-7. **Status:** open. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** After a note through the FHIR API, a new version with another `meta.source` is a `both-changed` conflict, and the list is incomplete.
- **Cause:** An update changes `meta.lastUpdated`, and the ledger has one hash of the base's whole `meta`. So nothing shows that the client has kept the labels.
- **Attempts:** None was built. The base's `meta` cannot be rebuilt from the entry, and ignoring `source` would overwrite a client's edit of it. A hash of the labels in each revision of the ledger would do, and is a change of its format.
- **Test:** `TestAppendedNoteMergesWithTheSourcesNewLabels`, which is expected to fail.
