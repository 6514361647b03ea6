# TLS handshake

## Problem

A server faces up to 40,000 mostly idle clients, evicts connections near its descriptor limit, and gets all its clients back after a restart.
So the cost of a handshake and the memory that a connection retains matter more than bulk throughput.

## Options

CPU time of both sides together, TCP setup included, in µs: the median and range of five alternated runs of 400 handshakes, with `-cpu 1` and `GOGC=800`.
Go 1.26 on a 32-core AMD EPYC virtual machine at a load average of 80 to 110, so differences under 10% are noise. The benchmark was
`BenchmarkHandshake` with the algorithms varied.

| Certificates | Key exchange | Full | Resumed | Allocated, full |
|---|---|---|---|---|
| Ed25519 | X25519MLKEM768 (Go's default) | 1,354 (1,120 to 1,637) | 917 (702 to 953) | 129 KB |
| Ed25519 | X25519 | 1,139 (1,034 to 1,563) | 628 (584 to 676) | 85 KB |
| **Ed25519** | **P-256** | 926 (850 to 1,076) | 543 (535 to 613) | 86 KB |
| P-256 | X25519 | 1,124 (1,082 to 1,203) | 606 (522 to 661) | 103 KB |
| P-256 | P-256 | 1,083 (839 to 1,259) | 550 (436 to 566) | 104 KB |

Wrong guess: I first chose X25519 as the cheapest exchange. An earlier set of three runs, at a load average near 200, showed no clear difference, so I timed
`crypto/ecdh` alone. Key generation plus agreement took a median of 111 and 138 µs with X25519, and 76 and 80 µs with P-256 (two runs of 5,000 each).

The two signature algorithms cost the same within the noise. Ed25519 allocates a sixth less, and a certificate has 310 bytes.

The hybrid post-quantum exchange costs 45 to 70% more. It would protect only record IDs and sizes, since values are encrypted under a symmetric key.

## Verification

The chain is verified in `VerifyConnection`, not by `crypto/tls`. That callback also runs on resumption, so it can check revocation, and it
can pin a server's ID instead of its address. A connection then retains one certificate and no verified chain. A peer that sends more than one is refused.

A resumed session presents the certificate of its first handshake. Without further care, a client would keep seeing a server's replaced
certificate until its ticket expired, and would fail once that certificate was revoked. So ticket keys and cached sessions belong to one key pair and end with it.

The first version looked up the key pair separately for the certificate and for the ticket. A reload between the two wrapped a session of the old certificate
under the new keys, and a test that handshakes continuously during a reload failed once. A handshake now takes its key pair at the ClientHello.

Rejected: ticket keys derived from the server's private key, so that sessions survive a restart. It saves about 0.4 ms for each reconnection, over both sides,
but a stolen server key could then forge a ticket that names the administrator.
