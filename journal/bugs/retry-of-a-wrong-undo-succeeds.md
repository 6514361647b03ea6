# The retry of a wrong undo exited with 0

- **ID:** s2client-18. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** The undo of a run that was undone before a later one exited with 1, and its retry with 0.
- **Cause:** Each undo moved the run's `UndoneAfter` past the later run.
- **Fix:** The run also keeps the position of its first finished undo.
- **Test:** `TestRepeatedUndoNamesTheRunThatFollowedIt`.
- **Cost:** A stored run has one more field, which release 0.6.0 ignores and drops.
