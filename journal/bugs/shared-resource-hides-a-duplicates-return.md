# A shared resource hides a duplicate's return

- **ID:** s4gap-3. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** An allergic patient with `same_as` left a `Group`, while a member's Appointment still named it. After it had rejoined in an increment, import exited with 0, and the allergies still had the total 0.
- **Cause:** `addGroupClaim` records an omission only if no resource of the export claims the patient.
- **Fix:** A resource of a type that can be shared neither prevents nor ends the record of a duplicate's omission.
- **Test:** `TestSharedResourceHidesNoReturnOfADuplicate`.
- **Cost:** An increment with a shared resource of an omitted duplicate opens a conflict, even if the last complete export had that resource.
