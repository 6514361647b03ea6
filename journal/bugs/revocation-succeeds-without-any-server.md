# `cert revoke` succeeded although no server had the list

- **ID:** 0.6 access-1. **Status:** fixed. **Found by:** a model-run tester of access control.
- **Symptom:** A host that presented any revoked certificate at every address made the command print "0 of 0" and exit with 0.
- **Cause:** The report omitted each server whose handshake had failed with `ErrRevoked`. That error preceded the comparison of the peer's ID, and the proof of its key.
- **Fix:** The ID is compared first. A revoked certificate excuses a server only if the directory has no valid one for it. No server is omitted unless n-x+1 members of every group have confirmed the list.
- **Test:** `TestRevokedCertificateExcusesOnlyAServerWithoutAValidOne`, `TestRevocationThatNoServerConfirmsFails`
- **Cost:** A server that has a new certificate, but still runs with its revoked one, is now `unconfirmed`.
