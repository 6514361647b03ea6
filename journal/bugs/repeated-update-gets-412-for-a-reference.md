# A repeated update got 412 after its reference's target was removed

- **ID:** s2client-12. **Promises:** FH14. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** An import removed the target of `priorPrescription` between an update and its repetition, which then got 412.
- **Cause:** The reference had another served form, which counted as an edit.
- **Fix:** A reference is edited only if its stored form differs. It costs nothing.
- **Test:** `TestRepeatedUpdateSucceedsAfterTheRemovalOfAReferencesTarget`.
