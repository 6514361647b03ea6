# A stolen `cookie-keys` file outlasted a renewal

- **ID:** 0.6 listed-16, its second half.
- **Found by:** a model-run reader of the manual's limits.
- **Symptom:** Whoever had a copy of a server's data directory could act as that server, or as its clients towards it, for 17 days. A renewal did not end that.
- **Cause:** The file had the keys in the clear, and [they outlive a renewal](../cookie-lifetime.md), as N5 promises.
- **Fix:** The server seals them under a key that derives from its private key. A thief now needs that key too, and its replacement discards the cookie keys.
- **Tests:** `TestCookieKeyFileIsUselessWithoutThePrivateKey` in internal/server; `TestKeyFileOpensOnlyWithItsPrivateKey` and `TestKeyFileOfVersion3KeepsItsCookiesAndIsSealed` in internal/transport/datagram.
- **Cost:** The file has version 4. An earlier release ignores it, so a downgraded server needs a handshake from each client.
  The upgrade keeps the cookies, so a copy from before it works until its keys expire.
- **Failed attempts:** Discarding the keys at a renewal would break N5, and bring back the handshake storm that it prevents.
