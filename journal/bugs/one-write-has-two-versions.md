# One write has two unequal versions

- **ID:** 0.6 ballots-2, 0.6 promises-6. **Promises:** R7, C8, P2. **Status:** fixed.
- **Found by:** model-run testers of ballots and of the promises.
- **Symptom:** The `Version` of a repeated request, or of a patch in another writer's batch, was `!=` that of `Get`, and compared lower.
- **Cause:** The request table has 8 bytes of the digest, and the other paths returned all 32.
- **Fix:** The Go client returns every version with those 8 bytes, like its text. A parsed version is therefore equal too.
- **Test:** `TestClient/RepeatedRequestsTakeEffectOnce` in the root package.
- **Cost:** The last 24 bytes of `Version.Digest` are zero.
- **Failed attempts:** None.
