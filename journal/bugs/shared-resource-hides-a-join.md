# A shared resource hides a new member

- **ID:** s4gap-2. **Promise:** FH4, I20. **Status:** fixed, except for the limit below, which has no expected-failure test. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A `Group`'s export had a member's Appointment that also named an allergic non-member. That patient joined in an increment with a new allergy. Import exited with 0, and served the list without the earlier allergy.
- **Cause:** The Appointment binds the non-member, and `findNewMembers` takes each bound patient for a member.
- **Fix:** A bound patient is new in the first export that has its `Patient` or a resource of a type that cannot be shared.
- **Test:** `TestSharedResourceHidesNoJoin` and `TestOnlyAnUnsharedResourceShowsAJoinWithoutPatients`.
- **Cost:** Without Patients, a member who had only shareable types gets a conflict with its first other resource.
- **Limit:** The list of the shared type itself has only the resources that name a member, and no mark until that export.
