# A repeated creation took effect twice, and revived a deleted record

- **ID:** history-3, edits-3. **Promises:** C3. **Status:** fixed.
- **Found by:** two model-run testers, of histories and of edits.
- **Symptom:** A creation ended with an unknown outcome and took effect. Another client deleted the record. The repetition, with the same `expected`, created it again.
- **Cause:** A read of an absent record returned the zero version, which matches every deletion.
- **Fix:** `Get` returns the tombstone's version with `ErrNotFound`, or a version that stands for "never written". `get --version-file` writes it, and a 404 has it in its `ETag`. Programs that pass on what they have read need no change. The zero version and `--if-absent` now match only a record that was never written. `If-None-Match: *` keeps its meaning from RFC 9110, and relies on the request ID that every HTTP write has.
- **Test:** `TestClient/RepeatedCreationAppliesOnce`, and the conditional commands in test/e2e. `TestClient/RepeatedCreationWithZeroVersion` covers the zero version.
- **Cost:** A program that tests `Version.IsZero()` or the presence of an `ETag` instead of the error must change. So must one that creates a deleted record again with the zero version.
- **Failed attempts:** We first concluded that no fix is possible for a literal zero, because we assumed that it must keep matching deletions. "Create, another client deletes, repeat" and "create, another client deletes, create on purpose" are the same calls; C3 forbids the second write and C1 requires it. A client that remembers its unknown creations was rejected for that reason: it would refuse a lock's second acquisition while the lock is free.
