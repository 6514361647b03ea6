# An invalid `key_file` was not logged

- **ID:** network-26. **Promises:** K12. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** A running server logged nothing about its damaged key file, with which its next start would fail.
- **Cause:** Only the certificate was polled.
- **Fix:** The key file is polled too, and compared with the current certificate.
- **Test:** `TestReloadReportsAnInvalidKeyFile` in internal/pki. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
