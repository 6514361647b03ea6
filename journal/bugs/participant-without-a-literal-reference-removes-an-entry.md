# A participant without a literal reference removed an entry

- **ID:** s1client-12, and a part of import-gaps. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** An Appointment whose patient became a search or `urn:uuid:` left the chart, with exit code 0.
- **Cause:** Only an empty `reference` counted as unresolved.
- **Fix:** Every reference that is neither literal nor contained counts, if its `type` or its text says `Patient`.
  A participant without a `type` that has only a URN, an `identifier` or a `display` is usually a practitioner. It counts only for a list that the resource would otherwise leave.
- **Cost:** Such a resource opens an `incomplete-resource` conflict.
- **Test:** `TestParticipantWithoutALiteralReferenceKeepsItsEntry`, `TestParticipantOfAnUnknownTypeRemovesNoEntry`.
