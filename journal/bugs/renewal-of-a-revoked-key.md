# `cert renew` certified a revoked key

- **ID:** network-4. **Promises:** K5, M8. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** A renewal that overlapped the revocation, or ran in a restored directory, gave the revoked host a valid certificate.
- **Cause:** The list named only known serial numbers, and the command read it once and asked no server.
- **Fix:** The list names public keys too. A renewal keeps the time of issuance, so the cutoff of an ID or a site covers it. Such a certificate is therefore useless even if it is signed without a network. `cert renew`, `cert issue` and `bundle` also ask the servers first, and each renewal rereads the local list.
- **Test:** `TestRenewalDoesNotEscapeARevocation` and `TestRevocationCoversCertificatesThatTheDirectoryLacks` in internal/admin/provision; mutation `renewal-escapes-cutoff`. The reproduction and its control pass.
- **Cost:** These commands wait up to 2 s for silent servers.
- **Failed attempts:** None.
