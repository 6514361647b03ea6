# A resolved redaction hides the patient's return

- **ID:** s4client-5. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export had a redacted `Patient` without its allergy, and `--take-source` removed that `Patient`. The patient returned in an increment. Import exited with 0, and the search had the total 0. With the conflict open or kept, it failed.
- **Cause:** `resolveIncomplete` stores the row as `Deleted`, and outside a `Group`, `addRemovedMembers` counts only omitted and withheld Patients.
- **Fix** (see [the rule](../joining-patients.md)): A deleted `Patient` counts as removed outside a `Group` too, if the export has that `Patient` again or its chart has omitted resources. **Cost:** a patient whom the source deletes and creates again has a conflict until a complete export.
- **Test:** `TestPatientWhoReturnsAfterAResolvedRedactionHasAGap`.
