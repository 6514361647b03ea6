# The list of a failed revocation was unreadable for release 0.3.0, or did not spread

- **ID:** keys-lead-2, keys-lead-3. **Promises:** U1, K5. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** After a failed revocation from a restored directory, servers sent a list of two documents, on which every exchange of a 0.3.0 client or agent fails (keys-lead-2).
  A failed revocation of a site of which the directory had no certificate kept its version, so no agent passed it on (keys-lead-3).
- **Cause:** A server sent the union as it stores it. Only a key or ID entry makes hosts compare a list by its entries.
- **Fix:** A server sends clients and agents one document at a time, drawn at random. A revocation without such an entry adds one that revokes nothing.
- **Test:** `TestClientGetsForkedListsOneAtATime` and `TestStagedSiteRevocationWithoutCertificatesSpreads` in internal/admin/provision; mutations `client-gets-several-lists` and `site-revocation-without-a-marker`.
- **Cost:** Until the revocation is repeated, a client or agent needs several polls for the whole list.
- **Failed attempts:** None. A related lead needs no fix: a server of release 0.3.0 can lose an entry only if the directory and over b active servers lack it, and then its revocation had exited with 1.
