# `cert revoke` omitted the serial of a certificate that an ID entry covered

- **ID:** tools2-3. **Promises:** K5, M8, U1. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** The command exited with 0, and servers of release 0.3.0 still accepted a certificate that had been copied into `admin/issued/`.
- **Cause:** It listed only the serials of certificates that were not revoked yet. That release enforces no ID or key entry.
- **Fix:** It lists the serial of every revoked certificate.
- **Test:** `TestRepeatedRevocationListsTheSerialOfACopiedCertificate` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
