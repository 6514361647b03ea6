# A blocked asserter makes an edited list unreadable

- **ID:** s4client-15. **Promise:** I8, I21. **Status:** narrowed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A clinician edited an allergy that a relative had asserted. The next complete export corrected the relative's name, which blocked the relative. The unchanged allergy got a `both-changed` conflict, and searches of its list got 409. Release 0.6.0 does not have this bug.
- **Cause:** The fix of s3client-20 unmaps each reference to a blocked patient, and gives the resource a new digest. The merge takes that for a change of the source.
- **Fix:** A version that the ledger already has keeps its references to a blocked patient's bound chart. It precedes the block, so it names the right person.
- **Open:** A reference that does change, from or to the unmapped form, conflicts with a client's edit like any other change. Merging the two was not attempted.
- **Tests:** `TestBlockOfAnAsserterLeavesAnEditedListReadable`. `TestConfirmationOfAnAsserterLeavesAnEditedListReadable` is expected to fail.
