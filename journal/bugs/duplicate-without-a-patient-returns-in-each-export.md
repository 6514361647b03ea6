# A duplicate without a `Patient` returns in each export

- **ID:** s4gap-8. **Promise:** I4, I23. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A whole server exported each type completely and separately. It had a prescription of a row with `same_as`, but no longer its `Patient`. After each round of exports, import exited with 6, and the chart's allergies got 409.
- **Cause:** Each export of Patients records an omission, and the next resource counts as a return, which opens gaps for the other types. `wasAbsent` has no exemption for a patient who has stayed.
- **Rule that would fix it:** A duplicate has left only if its resources were omitted too.
- **Why that rule is not applied (by reasoning, not by a test):** Between an export of Patients and the next export of each other type, nothing tells a duplicate that has stayed from one that has left and returned. An exemption would serve the latter's lists without its earlier resources.
- **Test:** `TestKnownBugDuplicateWithoutAPatientReturnsInEachExport`, which is expected to fail.
