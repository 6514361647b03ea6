# A restored directory certifies a key again that it has revoked without knowing it

- **ID:** keys-lead-1. **Promises:** K5. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** A restored admin directory revokes an ID or a site. If the administrator then signs the old request of a certificate that the backup lacked, its key is valid again.
- **Cause:** The restore has erased the only record of that key. The list covers its certificate only by the ID or site and the time.
- **Fix:** A revoked ID or site is [never certified again](../permanent-revocation.md).
- **Why 0.4.0 kept it:** The sequence request, issue, restore, revoke leaves the same files on the administrator's machine and on every server as the sequence request, revoke.
  The second is the documented replacement of a lost bundle, in which the request must be signed. Telling them apart needs a record of each issuance on the servers, but `cert issue` must work while none answers.
- **Test:** `TestKeyThatARestoredDirectoryRevokedIsNotCertified` in internal/admin/provision.
- **Cost:** None known.
- **Failed attempts:** Refusing a request that is older than the cutoff was rejected on paper: it refuses the second sequence, and depends on the host's clock.
