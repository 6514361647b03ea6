# An archive served revoked certificates

- **ID:** 0.6 access-2, 0.6 access-3. **Status:** fixed. **Found by:** a model-run tester of access control.
- **Symptom:** An agent that was stopped or cut off during `cert revoke` served the history to the revoked host. A connection that was open during the revocation could still query.
- **Cause:** Agents learned the list in the background, and checked it only in the handshake.
- **Fix:** Before each request, the archive [exchanges lists with x members of a group](../fresh-revocation-lists.md). It checks the caller after that, and again before it replies. Every other route of an agent checks the caller when the request arrives.
- **Test:** `TestArchiveThatMissedARevocationRefusesTheClient`, `TestArchiveRefusesTheOpenConnectionOfARevokedClient`
- **Cost:** One round trip from the archive for each request. An archive that reaches no group refuses.
