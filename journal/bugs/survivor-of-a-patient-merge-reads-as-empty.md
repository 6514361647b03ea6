# The survivor of a patient merge has no allergies

- **ID:** s1client-merge. **Promise:** FH4. **Status:** open.
- **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A source merges two patients with `Patient.link`, and leaves an allergy with the replaced one. While the `patient-merged` conflict is open, the survivor's search is empty, without a warning.
- **Cause:** The conflict belongs to the `Patient` list, and marks no other list.
- **A possible fix:** Mark the survivor's lists of each type that the replaced chart has, until the conflict ends. Those marks need an owner in the binding, as the marks of gaps have, so that undo and restore clear them. It has not been attempted.
- **Test:** `TestSurvivorOfAnOpenPatientMergeHasNoEmptyList` is expected to fail.
