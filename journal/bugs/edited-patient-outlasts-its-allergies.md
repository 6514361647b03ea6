# An edited Patient outlasted its allergies

- **ID:** s1client-4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A client added a phone number to a `Patient`. After an unbinding, an undo or a complete export without that patient, the search for allergies was empty.
- **Cause:** The removal of the `Patient` was a conflict, and import emptied the other lists anyway.
- **Fix:** Those lists get a conflict and a mark; see [the rule](../removed-patients.md), which also has the cost.
- **Related:** If a later run has restated only the `Patient`, the undo of the first run leaves a chart whose source has never exported allergies. That is [0.6 user-16](search-hides-what-it-cannot-see.md).
- **Test:** `TestEditedPatientNeverOutlastsItsAllergiesUnmarked`, with a kill at every write, and `TestMarkOfARemovedPatientsListEnds`.
