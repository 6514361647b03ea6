# A resolved redaction hides the patient's return

- **ID:** s4client-5. **Promise:** FH4, I20. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export had a redacted `Patient` without its allergy, and `--take-source` removed that `Patient`. The patient returned in an increment. Import exited with 0, and the search had the total 0. With the conflict open or kept, it failed.
- **Cause:** `resolveIncomplete` stores the row as `Deleted`, and outside a `Group`, `addRemovedMembers` counts only omitted and withheld Patients.
- **Rule that would fix it:** A patient whose resources a complete export has omitted needs a complete export on its return, however its `Patient` was removed.
- **Test:** `TestPatientWhoReturnsAfterAResolvedRedactionHasAGap`, which is expected to fail.
