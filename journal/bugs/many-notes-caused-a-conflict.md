# More than 100 appended notes caused a conflict

- **ID:** s3client-22. **Status:** fixed, with a stated limit. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** After 101 notes on one order, the source's next change made the list incomplete.
- **Cause:** The ledger has only the base's digest, and import tried removing at most 100 notes to find it.
- **Fix:** It also tries the bases with at most 100 notes, which doubles the hashes of a long entry. Only more than 100 on both sides still conflict.
- **Test:** `TestManyAppendedNotesMergeWithTheSourcesChange`.
