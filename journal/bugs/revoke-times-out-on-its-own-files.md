# With a fleet's certificates, `cert revoke` timed out before it reached a server

- **ID:** tools1-3. **Promises:** K5, M6. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** With 120,000 files in `admin/issued/`, 0 of 10 healthy servers got the list. From a restored directory it also undid a revocation, which is [network-3](revocation-undone.md).
- **Cause:** The command read every certificate within its timeout.
- **Fix:** The timeout starts when the list is sent.
- **Test:** `TestRevocationTimeoutExcludesTheReadingOfCertificates` in internal/admin/provision.
- **Cost:** None known.
- **Failed attempts:** None.
