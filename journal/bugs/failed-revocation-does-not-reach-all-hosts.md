# The list of a failed revocation was unreadable for release 0.3.0, or did not spread

- **ID:** tools4-10, keys-lead-3. **Promises:** U1, K5. **Status:** fixed.
- **Found by:** reading, and a model-run tester of the operator's tools and runbooks.
- **Symptom:** After a failed revocation from a restored directory, servers sent a list of two documents, on which every exchange of a 0.3.0 client or agent fails (tools4-10).
  A failed revocation of a site of which the directory had no certificate kept its version, so no agent passed it on (keys-lead-3).
- **Cause:** A server sent the union as it stores it. Only a key or ID entry makes hosts compare a list by its entries.
- **Fix:** A server sends clients and agents one document at a time, drawn at random. A revocation without such an entry adds one that revokes nothing.
- **Test:** `TestClientGetsForkedListsOneAtATime` and `TestStagedSiteRevocationWithoutCertificatesSpreads` in internal/admin/provision; mutations `client-gets-several-lists` and `site-revocation-without-a-marker`. Both forms of the reproduction of tools4-10 pass, as does its control.
- **Cost:** Until the revocation is repeated, a client or agent needs several polls for the whole list.
- **Failed attempts:** None.
