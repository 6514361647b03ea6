# With a damaged list and no network, `cert renew` certified a key that release 0.3.0 had revoked

- **ID:** tools2-5. **Promises:** K3, K5. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** The renewal exited with 0, and the revoked key wrote a record. `cert list` showed the certificate as valid.
- **Cause:** The administrator's damaged list counted as empty, like a workstation's. The servers' list named only the old serial.
- **Fix:** The `cert`, `bundle` and `key` commands that use the authority refuse a damaged map or list. Every `cert revoke` also lists the keys of all revoked certificates, and the upgrade procedure runs one.
- **Test:** `TestIssuerRefusesADamagedRevocationList` and `TestNextRevocationListsTheKeysThatThePreviousReleaseRevoked` in internal/admin/provision. The reproduction and its control pass. Its variant with a restored directory passes only with the new upgrade step.
- **Cost:** One upgrade step. Until it has run, a directory from before the revocation that reaches no server can renew such a key: neither it nor any server knows that the key is revoked. By reading, the same holds for `cert issue` with the key of a certificate that the revoking directory lacked, until that certificate is copied into `admin/issued/`.
- **Failed attempts:** None.
