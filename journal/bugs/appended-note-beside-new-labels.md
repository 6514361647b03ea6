# An appended note conflicts with the source's new labels

- **ID:** s3client-7. **Status:** narrowed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** After a note through the FHIR API, a new version with another `meta.source` was a `both-changed` conflict, and the list was incomplete.
- **Cause:** An update changes `meta.lastUpdated`, and the ledger has one hash of the base's whole `meta`. So nothing showed that the client has kept the labels.
- **Fix:** The ledger also has the base's `lastUpdated` and a numeric `versionId`. `HasLabelsOfBase` puts those beside the entry's labels in at most 40 notations, and a matching hash proves that no client has changed a label. No format has changed.
- **Left:** The conflict remains if the base had another kind of `versionId` or notation, or if the source has changed only its labels since the note, which the entry then lacks.
- **Rejected:** Ignoring `source` would overwrite a client's edit of it. A hash of the labels in each revision of the ledger would cover the rest, and is a change of its format for a conflict that gives no wrong answer.
- **Test:** `TestAppendedNoteMergesWithTheSourcesNewLabels`, `TestClientsLabelConflictsWithTheSourcesNewLabels`. `TestKnownBugNoteConflictsWithNewLabelsAfterAnOpaqueVersionID` shows the rest.
