# Clients kept using open connections to servers whose certificates had expired

- **ID:** tools1-14. **Promises:** K4. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** An export still read 28 s after every server's certificate had expired.
- **Cause:** Only the server checked its peer again after the handshake.
- **Fix:** A client checks the server's expiry before each request on a connection, and closes it.
- **Test:** `TestOpenConnectionEndsWhenTheServersCertificateExpires` in test/e2e.
- **Cost:** A connection that outlives a renewed certificate is opened again once.
- **Failed attempts:** None.
