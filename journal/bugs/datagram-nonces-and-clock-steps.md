# A restored memory image repeated nonces, and a server's clock step allowed replays

- **ID:** KB31. **Promises:** N2, N3. **Status:** fixed.
- **Found by:** a model-run review of the known limits.
- **Symptom:** Two payloads had one AES-GCM nonce after the random number generator was reset. A message that was a minute old was executed after the wall clock stepped back.
- **Cause:** Nonces were random, and messages were dated by the wall clock.
- **Fix:** A nonce is a keyed hash of random bytes and the sealed input. A server's message time follows the wall clock only forward. `cookie-keys` keeps its lead, and the file's modification time its last value, to within 5 s. The wire format is unchanged.
- **Test:** `TestRestoredRandomStateRepeatsNoNonce` and `TestMessageTimeNeverStepsBack` in internal/transport/datagram, `TestClockStepDoesNotReviveAnExpiredMessage` in internal/transport/server.
- **Cost:** One SHA-256 of each datagram that is sent; its effect on throughput was not measured. The birthday bound of 96-bit nonces remains: 10^-7 after 100,000 replays a second for 17 days (computed).
- **Failed attempts:** Discarding the cookie keys at a step was rejected, because a correction of all clocks would cost every workstation a handshake with every server.
