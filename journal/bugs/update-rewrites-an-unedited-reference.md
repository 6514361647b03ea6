# An update rewrote an unedited reference

- **ID:** s1fhir-7. **Status:** fixed. **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** An import removed the target of `priorPrescription` between a read and an update. The update stored the gateway's URL, and the source's next change was a false conflict.
- **Cause:** The served form of a reference to the list's own type depends on its target's presence, which the version does not cover.
- **Fix:** An update converts both served forms to the stored one.
- **Left:** In that sequence, a stored reference with `/_history/` keeps its target but loses its version.
- **Test:** `TestUpdateKeepsAReferenceWhoseTargetIsRemovedOrAddedAfterTheRead`.
