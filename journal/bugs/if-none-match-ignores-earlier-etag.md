# `If-None-Match` with a current ETag of release 0.2.0 permits a write

- **ID:** KB16, second half. **Promises:** H3. **Status:** fixed.
- **Found by:** a model-run review of the journal.
- **Symptom:** The PUT got 204 instead of 412.
- **Cause:** That ETag lacks the digest, so it matched nothing.
- **Fix:** For a write it matches every version in its slot. A read still gets 200, because the value may differ.
- **Test:** `TestETagWithoutDigestInIfNoneMatchRefusesOnlyWrites` in internal/gateway.
- **Cost:** None known.
- **Failed attempts:** None.
