# A nameless Patient returns to a skipped list

- **ID:** bulk18-2. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A corrected map moves B out of A's chart, and a client saves A's Patient list with a byte order mark. The wrong map and a nameless Patient then put B's allergy there. Import reports only `not-a-bundle`.
- **Cause:** From reading: in `receivesOtherPerson`, the source's former row makes B match itself.
- **Fix:** [Bindings](../import-bindings.md). B stays bound to its own chart, so the wrong map is a move that needs a confirmation.
- **Test:** The history "a nameless Patient does not return to the chart that rejected it" in internal/admin/fhirimport/testdata/bindings.
- **Cost:** None.
- **Failed attempts:** None.
