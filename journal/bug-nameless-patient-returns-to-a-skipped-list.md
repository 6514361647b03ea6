# A nameless Patient returns to a skipped list

- **ID:** bulk18-2. **Promises:** I4, I7. **Status:** open.
- **Found by:** a model-run tester of import.
- **Symptom:** A corrected map moves B out of A's chart, and a client saves A's Patient list with a byte order mark. The wrong map and a nameless Patient then put B's allergy there. Import reports only `not-a-bundle`.
- **Cause:** From reading: in `receivesOtherPerson`, the source's former row makes B match itself.
- **Fix:** None.
- **Test:** The expected failure `TestKnownBugNamelessPatientReturnsToASkippedList` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** No fix was tried.
