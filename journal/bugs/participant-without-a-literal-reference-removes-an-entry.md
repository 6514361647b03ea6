# A participant without a literal reference removed an entry

- **ID:** s1client-12. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** An Appointment whose patient became a search or `urn:uuid:` left the chart, with exit code 0.
- **Cause:** Only an empty `reference` counted as unresolved.
- **Fix:** Every reference that is neither literal nor contained counts, if its `type` or its text says `Patient`.
- **Left:** A `urn:uuid:` participant without a `type` does not count, like one with only a `display`, because it is usually a practitioner.
- **Cost:** Such a resource opens an `incomplete-resource` conflict.
- **Test:** `TestParticipantWithoutALiteralReferenceKeepsItsEntry`.
