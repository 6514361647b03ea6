# A shared resource hides a duplicate's return

- **ID:** s4gap-3. **Promise:** FH4, I20. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** An allergic patient with `same_as` left a `Group`, while a member's Appointment still named it. After it had rejoined in an increment, import exited with 0, and the allergies still had the total 0.
- **Cause:** `addGroupClaim` records an omission only if no resource of the export claims the patient.
- **Rule that would fix it:** A complete export of Patients omits a duplicate if it lacks its `Patient`. The exemptions of other patients then apply.
- **Test:** `TestKnownBugSharedResourceHidesTheReturnOfADuplicate`, which is expected to fail.
