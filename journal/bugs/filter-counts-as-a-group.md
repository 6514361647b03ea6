# A filter counts as a `Group` without a manifest

- **ID:** s4gap-11. **Promise:** I4; docs/import.md on files without a manifest. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A whole server without Patients had a filter on the `intent` of prescriptions. In a later increment without a manifest, a new patient got an `out-of-date` conflict, and its allergies got 409.
- **Cause:** `selectsGroup` has only the hashes of the selections, which do not tell a `Group` from a filter.
- **Rule that would fix it:** The source's state records whether its selection has a `Group`.
- **Why that rule is not applied (by reasoning, not by a test):** It changes the format of the source's state. Without that, one unrestricted type could stand for a whole server, but that hides a join if the source exports its other types for a `Group`.
- **Test:** `TestKnownBugFilterCountsAsAGroupWithoutAManifest`, which is expected to fail.
