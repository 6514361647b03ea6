# A restored directory spares a certificate whose time of issuance is in the future

- **ID:** keys-lead-4. **Promises:** K5, M6. **Status:** open.
- **Found by:** reading.
- **Symptom:** A certificate is issued after the backup of the admin directory, under a fast clock or after a future cutoff that no write quorum has. Before its time of issuance, a revocation of its ID or site from the backup succeeds and spares it.
- **Cause:** The restore has erased the only record of its key and its time.
- **Fix:** None. The directory and the servers are in the same state as without that certificate, and its time can be any. Only an unlimited cutoff covers it, which would forbid the ID or site for good.
- **Test:** `TestRestoredDirectoryRevokesACertificateOfAFastClock` in internal/admin/provision is expected to fail.
- **Cost:** None known.
- **Failed attempts:** None.
