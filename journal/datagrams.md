# Authenticated datagrams

## Problem

40,000 workstations and 240 servers need 9.6 million TLS sessions. With them, 11% of operations failed at the contract load, and workstations were not served
within 90 s of a power loss. docs/transport.md specifies the replacement.

Every time below is from one shared 32-core machine at a load average of 35 to 47, over loopback with emulated links, so it is noisy.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Key establishment | The TLS exporter and a cookie, as in NTS | Noise, HPKE and DTLS each add a handshake or a certificate type, and TLS has to stay anyway. |
| A retransmission's ID | The same random ID, and a counter that replies repeat | A new ID: the fragments of two transmissions could not combine, and at 1% loss a 64 KiB value is incomplete 46% of the time (computed). |
| Telling two replies apart | A hash of the payload | A random reply ID, for the same reason |
| The server's clock | Its wall clock. Each reply clamps the client's estimate to what the round trip allows. | Uptime does not survive a reboot. The TLS link's allowance for drift would put a day-old estimate 43 s ahead. |
| A Store that waits for fsync | Every reply reports the server's current wait, so the write's Query brings a fresh one. | An acknowledgement costs a packet. A client writes to one server too rarely to estimate it. |
| A new client address | The server reseals the cookie for it, inside an authenticated reply. | A separate token would lengthen every request. |
| Values on a slow disk | One receiving goroutine, which hands reads to others only while they average over 200 µs | Several receivers would wake each other for every datagram. Not measured. |
| Map exchanges | TLS, so that a cookie grants only record requests | That costs each server 3 handshakes a second for the polls (computed). |

A Store whose time is in the future is refused now, but could be replayed then. A running client's estimate follows its uptime and cannot run ahead.
A saved one can, so once one saved offset has proved too high, Stores carry no time until their own server has replied.

Detached TLS sessions, TCP Fast Open and the eviction order by round-trip time are deleted.

## What failed

**Congestion.** scenarios/congestion.toml pauses three servers from 3 s to 6 s behind links of 0.9 Mbit/s. No operation that arrives after 12 s may fail.

| Version, each adding to the previous | Retransmissions | Failed operations | Last failure, s |
|---|---|---|---|
| A timer for each message, and a budget of 256 datagrams | 7,392 | 865 | 16.6 |
| One retransmission at a time, none behind a moving queue, a budget of 32, late replies as samples, a cookie 35 bytes shorter | 1,274 to 1,364 | 839 to 1,018 | 15.3 to 16.0 |
| TLS above 2 requests once a reply has queued for 100 ms | 1,106 to 1,161 | 611 to 790 | 11.0 to 12.03 |
| One expiry notice a second for each client, and fewer pings and retransmissions to a silent server | 814 to 886 | 291 to 388 | 7.3 to 9.0 |
| No probe after a handshake if datagrams have been answered since (no gain here) | 885 to 947 | 334 to 415 | 8.4 to 9.6 |
| TLS only | 0 | 10 | 3.3 |

Retransmissions were the first guess, and were not the cause. A trace of the queues showed that a resumed server answered each expired message, which filled its link for 2.3 s.
Datagrams still recover later than TLS here. The cookie and headers raise the load towards a server from about 43 to 71 KB/s, of 112.
The emulation charges TCP nothing for acknowledgements.

**A path that drops only large datagrams.** Small replies kept the silence from looking wide, so 2 of 100 operations timed out. The minimal probe now tells that case from a stopped server.

## Results

| Case | Datagrams | TLS only |
|---|---|---|
| 1% loss, 2 of 9 servers paused, 2 to 30 ms, 200 clients: read p99; write p99, ms (one run) | 57; 146 | 216; 254 |
| peak.toml with 8 clients, which all move to TLS: thousand operations/s (alternated) | 92, 89 | 107, 78 |
| The same: µs of CPU per operation | 247, 228 | 240, 212 |

`BenchmarkNewClient` loads 240 cookies in 3.6 ms, and each route then holds 750 bytes, without its Peer.

## Changed fault tests

All in commit e08517a.

| Test | Change | Why |
|---|---|---|
| Five tests of detached sessions, and `TestEvictionOrder` | Deleted | They tested deleted behavior. datagram_attack_test.go tests replay and revocation of cookies. |
| `TestConstantEviction`, `TestEvictionClosesLongestIdleAndPeerResumesOnDemand` | Expect resumed handshakes instead of reattachments | The same |
| `TestCheckConnectionsClosesAbandonedConnections`, `TestIdleFrameThatSpansRecordsIsNoEvidence` | Use the idle frame instead of the token frame, and no longer count detached sessions | The same |
