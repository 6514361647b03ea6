# A restored directory spares a certificate whose time of issuance is in the future

- **ID:** keys-lead-4. **Promises:** K5, M6. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** A certificate is issued after the backup of the admin directory, under a fast clock or after a future cutoff that no write quorum has. Before its time of issuance, a revocation of its ID or site from the backup succeeds and spares it.
- **Cause:** The restore has erased the only record of its key and its time.
- **Fix:** A revoked ID or site is [never certified again](../permanent-revocation.md).
- **Why 0.4.0 kept it:** The directory and the servers are in the same state as without that certificate, and its time can be any. Only an unlimited cutoff covers it, which would forbid the ID or site for good.
- **Test:** `TestRestoredDirectoryRevokesACertificateOfAFastClock` in internal/admin/provision.
- **Cost:** None known.
- **Failed attempts:** A cutoff one hour ahead passes the test, because hosts accept a time of issuance only that far ahead. It was not kept. It covers only a restore and a revocation within an hour of the issuance,
  and a certificate of a clock that was further ahead still becomes valid later. It also postdates every replacement certificate, and hosts of release 0.3.0 then see a site's cutoff that no longer follows the earlier ones.
