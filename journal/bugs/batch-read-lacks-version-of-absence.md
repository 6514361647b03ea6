# A batch read has no version for an absent record

- **ID:** gateway-lead-2. **Promises:** H7, C3. **Status:** fixed.
- **Found by:** reading, by a model.
- **Symptom:** After a batch read, a caller could create the record only with `If-None-Match: *`, which holds again after a deletion.
- **Cause:** Only GET had been given the `ETag` of an absence.
- **Fix:** A result with status 404 has that `ETag` in `version`.
- **Test:** The test of the results in internal/gateway/batch_test.go.
- **Cost:** None known.
- **Failed attempts:** None.
