# A small patch of a long array takes seconds

- **ID:** clients8-3. **Promises:** R9. **Status:** fixed.
- **Found by:** a model-run tester of the clients.
- **Symptom:** 999 insertions at the start of an array of 2 million numbers took over 6 s, with a timeout of 0.74 s.
- **Cause:** Each insertion, removal and undo step moved all later entries, 16 MB.
- **Fix:** A composite's entries are in chunks of 4,096, and only one chunk moves.
- **Test:** `TestInsertionsAtTheStartCostAboutAsMuchAsAppends` and `TestEntryListMatchesASlice` in internal/jsonpatch. The reproduction takes 0.6 s, and its control passes.
- **Cost:** None known.
- **Failed attempts:** None.
