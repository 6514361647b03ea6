# A merge makes a missing list read as empty

- **ID:** s3chart-12. **Status:** open. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A backup lacked a list, so its search got 409 after the restore. Another source merged a duplicate into that patient. After the resolution, the search returned total 0.
- **Cause:** `MarkIncomplete` stores an empty Bundle for a record that was never written, and that outlasts the mark.
- **Rule that would fix it:** A mark on an absent list that the `Patient` names sets `HasMissingEntries`.
- **Test:** `TestMergeDoesNotMakeAMissingListEmpty`, which is expected to fail.
