# `cert revoke` exited with 0 without covering its selection

- **ID:** network-8. **Promises:** K5, M6, M8. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** After a restore it missed (a) a renewed certificate, (b) a readmitted site and (c) a paused server with a new certificate.
- **Cause:** The command took `admin/issued/` for the complete set of certificates.
- **Fix:** It always lists the selected keys, and a new cutoff for each selected ID and site. Cookies carry the key's hash. A server need not confirm only if the command selects it or it presents a revoked certificate.
- **Test:** `TestRevocationCoversCertificatesThatTheDirectoryLacks` and `TestRevocationNeedsAServerWhoseKnownCertificatesAreRevoked` in internal/admin/provision; mutations `ignore-revoked-keys`, `ignore-revoked-ids` and `cookie-without-key-hash`. The reproduction and its control pass.
- **Cost:** A revoked host takes about 85 bytes of the list instead of 27, and a cookie 13 more. `cookie-keys` has version 3. A stopped, revoked server that is still in the map makes later revocations exit with 1. Hosts of 0.3.0 forward the new entries but enforce only serials and sites. Their cookies have no key hash, so for up to 17 days `--serial` misses a renewal that the directory lacks; an ID or a site covers it.
- **Failed attempts:** New fields were rejected, because 0.3.0 would refuse the whole list during an upgrade. The entries are prefixed strings among the serials.
