# A resource that was exported for a relative hides a join or a return

- **ID:** s4final-1. **Promises:** FH4, I20. **Status:** open. **Found by:** a model-run tester of the promises, in 5 of 5 runs. Release 0.6.0 opens no such conflict at all.
- **Symptom:** A `Group`'s export had a member's `Coverage` whose beneficiary was no member. That patient joined in an increment, and its allergies were served without the earlier one. An allergy that the member had asserted did the same. After a return to a whole server, the total was 0.
- **Cause:** `fhir.MayBeShared` names the types that are filed under several patients, not those that are exported for another one. `isJoining` and `isReturning` take such a resource as proof of membership.
- **Rule that would fix it:** If a source exports Patients, only a `Patient` proves membership. Otherwise no resource that references another patient does.
- **Attempts:** None. It was found in the last checks, and the previous change of these rules had caused [seven other bugs](../testers-0.7.md).
- **Test:** `TestResourceThatAMemberHasAssertedHidesNoJoin` is an expected failure.
