# A repeated creation gets 504 every time

- **ID:** gateway5-5. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** After four blind writes and an abandoned PATCH, a repetition with its request ID never got 204.
- **Cause:** The PATCH's promise made the log with the ID look undecided, and a copy with a false condition ran no ballot.
- **Fix:** A copy that finds its tag in an undecided log of an earlier chain closes that chain.
- **Test:** `TestCopyIsFoundBehindAnAbandonedPromise` in internal/protocol/conditional. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
