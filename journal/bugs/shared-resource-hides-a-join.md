# A shared resource hides a new member

- **ID:** s4gap-2. **Promise:** FH4, I20. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A `Group`'s export had a member's Appointment that also named an allergic non-member. That patient joined in an increment with a new allergy. Import exited with 0, and served the list without the earlier allergy.
- **Cause:** The Appointment binds the non-member, and `findNewMembers` takes each bound patient for a member.
- **Rule that would fix it:** If the source exports Patients, a member is new until an export has had its `Patient`. Otherwise, only a resource without another patient shows membership.
- **Test:** `TestKnownBugSharedResourceHidesAJoin`, which is expected to fail.
