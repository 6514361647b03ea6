# Wire changes without an outage

**Decision:** ALPN selects a revision, each revision only adds, and nothing of a later revision is sent to an end that lacks it.

## The problem

Release 0.2.0 closes a connection on any frame that it cannot decode, and 40,000 workstations cannot switch at once. This release needs maps in datagrams, new kinds, and each server's release in `status`.

## Advertising

| Option | Against |
|---|---|
| **A second ALPN name** | A client that uses only datagrams learns of an upgrade with its next cookie. |
| A field in the grant frame | 0.2.0 takes everything after the fixed fields for the cookie, and agents get no grant. |
| Try, and fall back | Each try closes a connection, with its other requests. |

A revision that a client has stored is never too high. An upgraded server rewrites `cookie-keys` as version 2 at once, and 0.2.0 ignores that file, so a rollback rejects every cookie.

The release is an optional last field of the Status reply, which the connection removes for revision 2. A kind of its own would have cost a round trip, and an error path for old servers.
A server that omits the field can only be of 0.2.0. `status` escapes the text, because a liar chooses it.

## Exchange in datagrams

One goroutine receives all datagrams, so it must not verify a signature or wait for the disk. A poll or a fetch does neither, and runs there: 5.9 µs without a map and 40 µs with one of 13 KB,
when both caches miss (`BenchmarkExchangeInDatagrams`, one run on a loaded machine, without the socket). If 40,000 clients each fetch a map from one of 240 servers, each server spends 7 ms.

An Exchange with a document runs on one of eight goroutines, or is refused. A queue would hold 66 KiB for each entry and deliver the same map late. The number is a bound, and was not tuned.
A revocation list that equals the server's is no longer verified again. Installing a map still locks every partition until it is durable, so record requests wait for that one sync.

| A replayed or readdressed Exchange | Result |
|---|---|
| Makes the server send 13 KB to a victim | Another address gets only a retry frame, which is smaller than the request. The same address gets one answer for each transmission that the replay cache holds. |
| Installs an old map or list | Only a newer one is installed. |
| Confirms a map with an old reply | The reply is bound to a random message ID. |
| Multiplies accusations | A repeated message's accusations are dropped. After a restart or an eviction they count again, for 12 s. That inflates a count, but accuses nobody new. |
| 64 Exchanges in one datagram, with a long revocation list | The size is compared with the reply limit before anything is encoded. |

## The datagram server in the simulator

It takes its clocks, random source, sender and cache sizes as parameters. `hash/maphash` cannot be seeded, so the caches use xxh3, and admission control takes the random source too.
The cache of opened cookies is indexed by the sender's address, because a cookie's nonce is random and a collision resets a rate limit.

## A trial of the runbook

Ten server processes of 10a8415 on one loaded machine, with eleven clients of 10a8415: 500 operations a second on 2 KB values, and 20 a second with `Update`. The servers were upgraded in turn, then the agent,
and then one server was rolled back. None of 38,919 operations failed. No upgraded server rejected a cookie, failed a handshake or saw a malformed frame, and the rollback cost each of the ten busy clients one dial.
`status` of either release worked throughout. One run.
