# Review of the datagram construction

The datagrams use standard primitives, but the cookie, the sealing and the state around them are this project's own.
A separate model instance, which wrote none of that code, read docs/transport.md, internal/transport's datagram path, internal/rpc and the wiring in
internal/server and internal/coordinator. It is a code review with tests, not a proof or an audit by a cryptographer.
The reviewer also wrote the fixes, so those have had no second reader.

## Findings

Each test failed before its fix. The first six are in internal/transport/datagram_state_test.go, and the last two in internal/server/cookies_test.go.

| Severity | Finding | Fix | Test |
|---|---|---|---|
| High | A restarted client dated a Store with its saved clock offset. After a clock step of an hour, the Store was refused and repeated, but its first copy became valid an hour later, when it could replace newer conditional writes. The existing guard needed an earlier correction in the same process. | A Store has time 0 until a reply has confirmed that server's offset. | `TestStoreIsNeverDatedByAnUnconfirmedOffset` |
| High | The client's file held every server's keys in plaintext, with an unkeyed checksum. Reading or writing it was enough to vote as every server. The state directory held no secret in 0.1.0, and mode 0600 protects nothing on Windows. | The file is sealed under a key derived from the client's private key. | `TestStateFileRevealsNoKey` |
| High | A retry frame whose cookie had another length counted as malformed, and an IPv6 cookie is 12 bytes longer. An observer without keys could copy a request from the other address family and forward the answer, so that the client excluded and accused a correct server. | Any length up to the limit is accepted. | `TestRetryForAnotherAddressFamilyIsNoEvidence` |
| Medium | A request between a revocation and the disconnection dropped the grant, so the route was never disconnected, and its outstanding messages still counted the revoked server's replies. | Each reply is checked against the revocation list. | `TestReplyAfterRevocationIsNoVote` |
| Low | A refused TCP connection reported an executed Store as "request not sent". A write's outcome does not depend on that error, so only the message was wrong. | The error loses that mark. | `TestExecutedStoreIsNeverReportedAsNotSent` |
| Low | A backward step of the client's clock extended its keys' lifetime without limit. | A grant with over 49 hours left is invalid. | `TestGrantExpiresAfterTheClockStepsBack` |
| Medium | For up to 5 s after a server reloaded its certificate, it sealed cookies with the previous cookie key. Those grants survived the previous certificate's revocation, so a thief of that key could vote as the server for 48 hours. | The server rotates before such a grant. | `TestNewCertificateNeverUsesThePreviousCookieKey` |
| Medium | A client that reloaded its certificate saved its old keys under the new serial number. So the documented response to a theft, a new certificate and a restart, kept the stolen keys. | Each grant names the client's certificate. | `TestNewClientCertificateDiscardsTheCookies` |

The first fix costs one round trip where a restarted client's first message to a server is a Store, which a one-shot `put` can meet at the members that it did not query. Its effect on latency was not measured.
Trusting all saved offsets once b+1 servers have confirmed theirs would avoid it. That was rejected: a shared file mixes offsets from before and after a step, and one server's clock can step alone.

## What was checked and holds

| Topic | Result |
|---|---|
| Keys | The exporter has its own label and a random context. Each direction has its own key, and the type, message ID and cookie are associated data. Reflected, truncated, renumbered and cross-server datagrams do not open. |
| Cookie key | It is random, per server, bound to the certificate and expires after 48 hours, also when an old disk restores it. Resealing for a new address does not extend a cookie. |
| Privilege | A cookie has no role field, and kinds above 5 never reach the handler. |
| Revocation | The server checks the cookie key, revocation and expiry for each datagram, on cache hits too. |
| Votes | Message IDs are 128 random bits, so restarts and processes that share a file cannot collide. Only the asked server's key opens a reply, and a request takes one. A retransmission keeps its ID, which is safe because every reply still follows the first transmission. |
| Fragments | They combine only with equal keys, message ID, count and content hash. The hash has 64 bits and includes the message ID, so a collision needs a writer who finds it within the message's lifetime. |
| Replays | A request is valid for 12 s of the server's clock. The replay cache is not needed for safety. A write's outcome is unknown from the moment it has a version, whatever a duplicate's reply says. The simulator duplicates and delays requests; no campaign was run for this review. |
| Nonces | They are random everywhere. |
| Amplification | An unvalidated address gets at most 17 bytes more than it sent, and a validated one at most 68 KiB for each transmission. A rejection is never answered. |
| Rejections | One must repeat the message ID, is no evidence, keeps the cookie, and starts at most one handshake a second for each server. |
| Memory | A sender without keys can fill only fixed-size caches. Partial requests take 16 MiB in all. A lying server can make a client hold two reassembly generations of 68 KiB for each message that the client sent. |
| Data races | The race detector reported none in internal/transport, internal/server and internal/pki. |

## Accepted limits

These follow from reading the code, and have no test.

- Replays from a wrong address or time are answered without a rate limit, and each answer draws nonces. 25,000 a second for 48 hours reach 2³² seals under one key.
  Eight times that rate gives a collision probability of 2⁻²⁷ (computed). A shared limit would let the same attacker block clients that have moved.
- A server whose clock steps back accepts the requests of the repeated time again, and running clients date their next message to it in the future.
- An attacker who delays the request that confirms a wrong saved offset leaves an error of that delay, which a message's lifetime bounds at about 15 s.
- An observer can race a copy of a request from another port, or forge a rejection. Both cost time, like a forged TCP reset.
- `cookie-keys` is not sealed, so a copy of a data directory is secret for 48 hours.

## Verdict

With these fixes the reviewer knows no way for an attacker on the path, or for b lying servers, to forge or repeat a vote, raise a privilege, or replay a Store beyond the bounds above.
No finding concerned the sealing itself. They concerned the lifetime of keys, the saved state and error handling.

## Changed fault tests

| Test | Change | Why |
|---|---|---|
| `TestRestartOfBothEndsNeedsNoHandshakeOrCorrection` | It sends a Query before its first Store. | It required that a Store dated by an unconfirmed offset is executed, which is the first finding. |
| `TestWrongClockEstimateIsCorrected` | It no longer reads `hasClockStepped`. | That field is deleted. The new test checks the time in the datagram itself. |

## Tests that failed under load

These failed with the race detector at load averages of 45 to 235, and are unchanged.

- `TestForgedRejectionsCauseFewHandshakes` counted 5 handshakes against a limit of 4. Its filter also drops the genuine replies, so after a stall
  the separately limited checks for silence add handshakes. Waiting for the connection to close between requests gave 6 in 2.2 s, with 3 checks started.
- `TestOutstandingRequestsAreBounded`, `TestConstantEviction` and `TestConcurrentSendersGetTheirOwnReplies` use only TLS, and were not diagnosed.
  The first two also failed before the fixes. The second reports a wrong value without checking the reply's status, so it may have seen refusals for overload.
