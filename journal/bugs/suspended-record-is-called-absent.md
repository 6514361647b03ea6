# `inspect` and `settle` called a suspended record absent

- **ID:** s1ops-9. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Between `recover` and `restore`, both said that an acknowledged record does not exist.
- **Cause:** Neither checked the suspension.
- **Fix:** `inspect` reports the vote as unavailable, and `settle` names the suspension.
- **Test:** `TestRecoveredPartitionsAwaitTheRestore`
- **Cost:** None.
