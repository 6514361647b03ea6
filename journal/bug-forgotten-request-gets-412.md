# A late repetition of a creation gets 412 although it took effect

- **ID:** clients12-4. **Promises:** H6. **Status:** open.
- **Found by:** a model-run tester of the clients and the gateway.
- **Symptom:** A PUT with `If-None-Match: *` and a request ID got 204. After 260 patches the same request got 412.
- **Cause:** That of gateway2-2: the record's bounded log has dropped the ID, and a request without a version does not show how old it is.
- **Fix:** None. A forgotten ID and a new one are indistinguishable. Answering 504 once the log has dropped entries would take 412 from every such request on a busy record.
- **Test:** `TestRepeatedCreationIsNotRefused` in internal/protocol/conditional, an expected failure.
- **Failed attempts:** None was made.
