# A revoked token gets 204 for a write that another replaced

- **ID:** gateway6-6. **Promises:** H11, H12. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** A PUT with an ID whose body arrived after the revocation, beside two other PUTs, got 204 and the audit outcome `ok`.
- **Cause:** The [shortcut for replaced writes](late-first-copy-erases-patch.md) returned before the second check of the token.
- **Fix:** The shortcut is deleted, so every write passes that check in its turn.
- **Test:** `TestQueuedWriteWithARevokedTokenIsRefused` in internal/gateway. The reproduction and its control pass.
- **Cost:** That of deleting the shortcut.
- **Failed attempts:** None.
