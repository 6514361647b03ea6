# Fewer packets for workstations

## Problem

An operation of the contract's mix took 32 datagrams. An idle client asked all ten members, and three of them for the value.
No read p99 at round trips of 2 to 30 ms may become more than 3% worse, whatever b members do.

The latencies below are simulated, by the model of `BenchmarkHotRecordModel`: one record, a group of ten and 500 idle clients. "Faulty" is one forger and one paused server.
Each cell has 2,000 to 3,000 reads, so a p99 of a quiet record varies by about 1.5 ms with the draw of the readers.

## One value: kept

The first prototype always asked the nearest member, and the next two if it failed. Beside liars that withheld 32 KB, its p99 rose from 25 to between 27 and 30 ms.
The rule now is the reverse. The (b+1)-th nearest member sends the value. A nearer one is a spare only if it can answer a second request before the (x+b)-th member answers its first,
which is the time that a read takes beside b stopped members.

| Quiet record | Three values: p99 in ms, kB per read | With spares |
|---|---|---|
| Healthy | 24.2, 8.0 | 24.1, 4.9 |
| `withhold-value` | 25.3, 7.7 | 24.0, 4.9 |
| `corrupt-value` | 25.8, 8.2 | 24.5, 5.1 |
| `delay-values` | 25.6, 8.0 | 24.2, 5.0 |
| Faulty | 28.2, 9.5 | 26.7, 6.5 |
| Faulty, on a local network | 1.7, 9.5 | 2.9, 5.7 |

Real processes agree. `wide-area-two-faulty` with Zipf keys and 600 operations a second had a read p99 of 33.0 and 30.9 ms before, and 31.8 and 30.6 after.
Its write p99, of about 270 writes, was 95 and 78 ms before, and 310 and 93 after. Beside two members with `withhold-value`, idle clients had 27.3 and then 27.9 ms in one run.

A record that the client knows to be contended has no spares. Above 6 KiB the spares send their copies at once: on a slow link, late copies timed out behind the first.

## Asking fewer members: only on a local network

The client asked the rest at the first sign of a write, and asked all at once for a record that it had seen contended.

| p99 in ms, and messages per read | All ten | Eight | Seven |
|---|---|---|---|
| Healthy, 0.3 writes/s | 24.1, 20.1 | 24.2, 16.3 | 27.2, 14.5 |
| Healthy, 4 writes/s | 26.7, 21.2 | **35.5**, 18.2 | **36.7**, 16.8 |
| Faulty, 0.3 writes/s | 27.4, 26.2 | 26.8, 26.9 | 28.5, 25.3 |
| Faulty, 4 writes/s | 30.0, 28.3 | **36.8**, 29.2 | **39.3**, 28.2 |

The healthy rows are the best that any knowledge of silent and lying servers could give, and they miss the limit by a third. So the agents' knowledge was not built.
A read that meets a write needs q holders, an idle client cannot know that it will, and the earliest sign comes a round trip too late for the far members.

Where the q-th member is under 2 ms away, a second round is cheap, and an idle client asks x+b members.

## CPU time

`scenarios/workstations.toml`, which is local, with 110 clients and 1,500 operations a second on four loaded cores. Three alternated runs:

| | Requests per operation | Clients, µs | Servers, µs |
|---|---|---|---|
| Release 0.7.0 | 11.5 | 734, 639, 707 | 1,173, 1,003, 1,190 |
| Spares | 11.5 | 687, 680, 731 | 1,013, 969, 1,088 |
| Also x+b members, and a route keeps its ciphers | 9.5 | 636, 660, 619 | 986, 1,017, 959 |

The last two rows have later servers, and the runs differ by as much as the rows. In a profile, creating ciphers had been 11% of the clients' time, and the kernel's packets are 25%.

**The targets of 22 datagrams and of 0.6 times the clients' time are missed.** Over a wide area, the mix has 21 requests and replies for a read and 50 for a write, or 24 before any fragment.

## Not built

| Idea | Why |
|---|---|
| A cheaper Commit | It is 0.9 datagrams per operation of the mix. An idle client has no later request to carry it, and each member without it costs readers a claim. |
| The three farthest members answer only if they have a pending version | It would save up to three replies per read. It needs a new request flag, and their silence must not count as a failure. |
| Datagrams of the path's MTU | A value of 2 KB needs two datagrams either way. |

## Groups of eleven

The model's `noisy-member` has 400 reads and 50 patches a second, two forgers, and a third member that pauses for 20 to 200 ms, a fifth of the time.

| | Read p99, ms | Patch p99, ms | Messages per read |
|---|---|---|---|
| n=10, no pauses | 30.1 | 160 | 28.0 |
| n=10 | 87.9 | 270 | 33.0 |
| n=11, no pauses | 29.4 | 158 | 31.0 |
| n=11 | 30.0 | 172 | 31.1 |

Real processes of release 0.7.0 gave 94 and 30 ms. Both sizes have q=8, so the eleventh member replaces the noisy one. The default stays 10, for the costs in [the manual](../docs/capacity.md#groups-of-eleven).

## A retry that a slow link could not afford

Spares changed the schedules of a slow-link test, and one of its four seeds missed the limit of 26 copies. The unchanged client missed it in 18 of 48 seeds.
A Query was retried while its first replies still arrived, the retry asked the members that had answered, and those requests delayed the eighth Store past its timeout.
Without that retry, all 48 seeds need at most 20.3 copies.
