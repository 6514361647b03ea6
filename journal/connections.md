# Connections

## Problem

Messages dominate the CPU time of an operation, and a server faces 40,000 mostly idle workstations with 20,000 file descriptors.
It may use 16 KiB of resident memory for each idle connection, and 32 MiB when empty.

All figures come from a 32-core AMD EPYC virtual machine, over loopback. "Quiet" means three alternated runs on a machine that ran nothing else.
"Loaded" means a load average of 15 to 200, and a single run unless stated: memory figures hold there, and times are only indicative.
The benchmarks are `BenchmarkExchange` in `internal/transport`, and those in `internal/server/connections_linux_test.go`.

## The message path

A flush encrypts the queue and issues one non-blocking `sendto` on the caller's goroutine. Only a full send buffer starts a goroutine.
The reader issues one `recvmsg` and dispatches inline. `net.Conn.Read` would add a second call that fails with `EAGAIN` before each wait.
Skipping it after a short read misses a FIN that arrived with the data, because the poller is edge-triggered, so `TCP_INQ` said whether anything remained.
That missed a reset, and the reader now continues until `EAGAIN`; see [overload-control.md](overload-control.md).
These choices were in the first version and were not measured one by one.

A request expires together with its connection. If it expired alone, a correct server's late reply would look unsolicited and would count as evidence against it.

## Memory of an idle connection

Resident KiB for each connection in the server (and in the client), with no forced collection. Loaded; 10,000 or 15,000 connections. Each row adds one change.

| Change | Connected | After one 2 KiB value each way | After 16 in one flush |
|---|---|---|---|
| First version: pooled frame buffers | 18.6 (20.7) | 30.4 (23.9) | 74.2 (72.7) |
| Give `tls.Conn` one record at a time | 19.4 (20.4) | 32.2 (23.4) | 51.7 (40.5) |
| Records of 1,770 bytes instead of 16 KiB | 19.6 (20.8) | 31.2 (23.0) | 32.2 (25.0) |
| Handle frames on a pooled coroutine's stack | 18.0 (18.2) | 19.4 (21.1) | 20.3 (22.4) |
| The server's heap grows by 20% between collections; records of 2,530 bytes; 4 processors instead of 32 | 13.0 (18.2) | 14.4 (21.7) | 14.8 (21.8) |

Wrong guess: that pooling our own buffers would be enough. `tls.Conn` never shrinks its input buffer, and a goroutine keeps the stack of its deepest call.
What remains is 12 KiB of live memory: the input buffers 2.7, stack and goroutine 2.9, the peer's certificate 2.5, two AES-GCM states 1.7, and the rest 2.3.

Small records cost CPU only in large batches. With 64 replies of 2 KiB in a flush, an exchange took 4.5, 5.0, 6.0 and 6.4 µs with records of
16,384, 4,000, 1,770 and 1,000 bytes (loaded, medians of three). 2,530 bytes hold a 2 KiB value's frame in one record.

The collector's target trades memory for handshake CPU. Requests allocate almost nothing, so they do not pay. Loaded, 15,000 connections:

| `GOGC` | KiB after 16 values | KiB after all reconnected | Server µs for a resumed handshake |
|---|---|---|---|
| 100 (10,000 connections) | 20.3 | 20.5 | 808 |
| 50 | 16.5 | 17.3 | 814 |
| 25 | 15.8 | 15.7 | 1,118 |
| 15 | 15.4 | 15.1 | 1,563 |

A small heap would then be collected very often, so the server allows 24 MiB of growth, within 20 to 100% of the live heap.
That change alone, in three alternated runs (loaded): 14.9, 14.9, 15.0 KiB after 16 values against 18.8, 17.7, 20.0 at `GOGC=100`,
and 695, 759, 857 µs for a resumed handshake against 465, 479, 642.
The client library leaves its host's collector alone.

Not built: a TLS record layer of our own, with the keys from `KeyLogWriter`. By the list above it would halve the live memory, but the target is met
without our own cryptographic code.

## A goroutine for each connection, or epoll loops

Commit 73a3162 runs one blocking epoll loop for each processor, at both ends; its parent ba5991c uses goroutines. Quiet; each cell lists the three runs.

| Server µs for each read | `GOMAXPROCS` | Goroutines | epoll |
|---|---|---|---|
| 1,000 reads/s from 1,000 clients | 1 | 128, 121, 125 | 145, 173, 156 |
| | 2 | 137, 135, 128 | 159, 177, 149 |
| | 4 | 129, 135, 125 | 188, 203, 168 |
| | 32 | 158, 135, 129 | 293, 300, 275 |
| 15,000 reads/s from 64 clients | 1 | 55, 54, 51 | 43, 43, 42 |
| | 2 | 65, 61, 58 | 60, 63, 62 |
| | 4 | 76, 72, 71 | 73, 77, 74 |
| | 32 | 93, 89, 86 | 90, 99, 91 |
| Saturated, both ends, 2 KiB, 1 in a flush | 4 | 33, 34, 29 | 34, 35, 36 |
| The same, 8 in a flush | 4 | 7.4, 7.5, 6.8 | 8.4, 9.7, 9.3 |

Wrong guess: that epoll would save a wake-up at low load. It costs more there, probably because a blocking system call keeps the runtime's monitor thread busy.
It did win on memory (15.3 against 20.3 KiB at `GOGC=100`, loaded), and on latency with many processors: at 15,000 reads/s and 32 processors,
p50 was 213 against 326 µs and p99 765 against 2,197 µs. With one processor its p99 was 2,249 against 793 µs.
Goroutines stay: a contract server runs at the low load, and in a loop one disk read or fsync would delay every other connection.

`GOMAXPROCS` matters at moderate load: 32 costs 46% more than 2. The default stays, and `dev` divides the cores among its servers.

## More clients than descriptors

With 40,000 clients and 18,976 connections, 52% of requests find their connection closed. Across the contract's servers that would be over 100,000 handshakes a second.

### Which connections to evict

A Monte Carlo model, not a measurement: nine servers at 2 to 30 ms, all asked, Poisson requests, 47% of the connections open. The p99 of the fifth reply is 25 ms without eviction.

| Evict the highest | 3 round trips after an eviction | 2 round trips |
|---|---|---|
| idle time | 63 ms | 41 ms |
| idle time / RTT | 50 | 34 |
| **idle time / RTT²** | 42 | 30 |
| idle time / RTT⁴ | 38 | 29 |

Timing the handshake gave an RTT that included the client's scheduling delay, which reordered evictions on a loaded machine and failed a test. The kernel's minimum RTT does not.

### QUIC

quic-go 0.66 with the same certificates, one stream for each connection, and a server that only returns 2,200 bytes; the TCP column is the real server.
5,000 connections, `GOMAXPROCS=4`, `GOGC=100`. Loaded, three alternated runs.

| Server | QUIC | TLS over TCP |
|---|---|---|
| KiB for each idle connection | 67, 68, 69 | 20, 20, 18 |
| µs for a full handshake and one exchange | 1,450, 1,430, 1,459 | 857, 855, 850 |
| The same, resumed (QUIC used 0-RTT every time) | 1,093, 987, 903 | 520, 512, 516 |
| µs for each read at 1,000 a second | 680, 625, 675 | 190, 169, 160 |

QUIC needs no descriptors and so no eviction, but 40,000 connections would take 2.6 GiB, and every exchange costs four times as much.

### A TLS session that outlives its connection

A descriptor is the scarce resource, and a `tls.Conn` does not need one. Since it already runs on a buffer rather than on the socket, both ends can keep it
and continue the record stream on a later connection. No key is derived, exported or reused, and no cryptography is ours.
An observer can spend a token, which ends that session, as a forged TCP reset would. Unlike 0-RTT data, the first requests cannot be replayed.

40,000 clients, 1,000 reads a second, `GOMAXPROCS=4`, TCP Fast Open. Loaded, three alternated runs; means over all reads, 52% of which reconnect.

| | Resumed handshake (caefc09) | Kept session (ac8b29d) |
|---|---|---|
| Round trips, with and without Fast Open (by design) | 2, 3 | 1, 2 |
| Server µs for each read | 864, 940, 1,175 | 393, 413, 498 |
| Client µs for each read, with the benchmark's timer | 846, 932, 1,128 | 654, 684, 727 |
| p50, µs | 1,119, 1,278, 1,528 | 650, 601, 879 |
| p99, µs | 2,967, 5,553, 4,400 | 2,725, 1,383, 5,617 |
| Server memory, MiB | 275, 276, 277 | 459, 460, 461 |

It costs 9 KiB for each evicted client, which is within the budget of an idle connection.

TCP Fast Open puts the requests in the SYN. Its gain is one round trip, which loopback cannot show, and this kernel has no `netem`.
The kernel's counters show that it applied to 13,033 of about 13,035 reconnects. It did not change the server's CPU time (477 and 487 µs for each read, loaded).
What remains of a reconnect is mostly thread wake-ups, `accept` and `close`.

The server detaches without asking, so a request in flight fails: 3 of 90,000 reads on loopback, and more over longer links.
Asking first would avoid that, at the price of a second protocol step and of descriptors held by clients that do not answer.

Two races lost the session, although never a reply, until repeated test runs showed them. The server closed the socket while another goroutine was still writing
the token frame, and it saw the client's FIN before its own write had returned.

One artifact: with 19,000 connections from one address to one port, the kernel's search for a free port took half of the client's CPU time. The table above uses a wider port range.

## Restart

Ticket keys end with the process (see [tls-handshake.md](tls-handshake.md)), so every client needs a full handshake. Clients without a request redial at random
intervals of up to 15 s, which bounds both the load on a dead server's address and the time to return.
After an outage of 5 s, 15,000 idle clients were all back 12.4, 13.9 and 18.2 s after the start (loaded), for 1.1 to 1.3 ms of server CPU each.

## Costs at release 0.1.0

These figures were in the manual. Redials without demand and the coroutines [have since been deleted](client-redesign.md#deleted).

Measured over loopback on a 32-core AMD EPYC virtual machine, with `GOMAXPROCS=4`. Each figure is the median of three runs.

CPU time of one request and its reply, both ends together, at saturation (`go test ./internal/transport -run - -bench Exchange`):

| Requests in a flush | 100 B value | 2 KiB value |
|---|---|---|
| 1 | 30 µs | 33 µs |
| 8 | 5.2 µs | 7.4 µs |
| 64 | 1.6 µs | 5.0 µs |

One server process (`go test ./internal/server -run - -benchtime 1x -bench NAME`). Other work was running on the machine, so the times are approximate.

| Name | Case | Server | Client |
|---|---|---|---|
| `IdleConnections` | Resident memory, empty | 19 MiB | |
| | For each of 15,000 connections | 12.6 KiB | 19 KiB |
| | The same, after 2 KiB values in both directions | 14.9 KiB | 24 KiB |
| | CPU time of a full handshake and one exchange | 1.0 ms | 1.2 ms |
| `Restart` | Time until 15,000 idle clients have reconnected | 14 s | |

A server limits its heap's growth between garbage collections. Setting `GOGC` disables that, and at `GOGC=100` a connection takes about 19 KiB.
