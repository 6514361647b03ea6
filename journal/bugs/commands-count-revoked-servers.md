# Commands counted the votes of revoked servers

- **ID:** 0.6 cluster-3. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Three servers were revoked, and began to forge 100 s later. 9 to 21 of 80 `get` commands printed the forgery.
- **Cause:** A client first polled after a minute of running, and a saved confirmation of the map lasts 24 hours.
- **Fix:** A client's first operation waits for an [exchange with its record's group](../fresh-revocation-lists.md).
- **Test:** `TestCommandCountsNoVoteOfARevokedServer`
- **Cost:** One more round trip, and one more small request to each member, for each start of a client.
