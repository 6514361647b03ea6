# About 130,000 request IDs in 15 minutes block a record's writes with IDs

- **ID:** 0.6 listed-20. **Status:** open. **Found by:** a model-run tester of bursts.
- **Symptom:** 400 writers of one record reach the limit in 85 s. Further requests with an ID and without one expected version get `ErrUnavailable` until some expire.
- **Cause:** Each version carries all IDs of the last 15 minutes, at 8 bytes each, and a table is limited to about 1 MB. Forgetting one could apply a request twice, so the record refuses instead.
- **Fix:** None was built. [The design](../retained-request-ids.md) compares shorter IDs, which only move the limit, and groups in records of their own, which need new rules in catch-up, export, `settle` and `recover`.
- **Test:** `TestRecordAcceptsARequestIDAfterManyOthers` in internal/protocol/proposer, an expected failure
