# A blocked asserter makes an edited list unreadable

- **ID:** s4client-15. **Promise:** I8, I21. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A clinician edited an allergy that a relative had asserted. The next complete export corrected the relative's name, which blocked the relative. The unchanged allergy got a `both-changed` conflict, and searches of its list got 409. Release 0.6.0 does not have this bug.
- **Cause:** The fix of s3client-20 unmaps each reference to a blocked patient, and gives the resource a new digest. The merge takes that for a change of the source.
- **Rule that would fix it:** Import's own rewriting of a reference is no change of the source, so it conflicts with no edit.
- **Test:** `TestBlockOfAnAsserterLeavesAnEditedListReadable`, which is expected to fail.
