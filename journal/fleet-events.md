# Operator actions, starts and upgrades under load

[Scale](figures-0.3.0-scale.md#the-contract) has the current figures and the machines. This page has their builds, and the runs that failed on the way.
Times are the read p99 of the worst second, in ms, on the one-fifth bed.

## A new map

| Build | `key activate` | Quarantine | What had changed |
|---|---|---|---|
| 10a8415 | 89% of the operations failed. | | |
| 06df436 | 633 | 2,027 | The [new client](client-redesign.md). No operation failed from here on. |
| 31e8dda | 51, 61, 64 | 439 | A workstation saves a map at its next poll. Before, 667 of them waited for one disk at once. |
| 94b2938 | | 441 | A refused operation restarts after each map exchange. Removed again. |
| 8f943c2 | | 91, 105, 118 | A server [finds its partitions](placement.md#a-servers-own-partitions) 14 times as fast. |

The full-size runs are of e80b62b. The renewals at one fifth are of 31e8dda, the upgrade of 06df436 and the power loss of 83e3550. The starts within one and five minutes are of 8f943c2.
The hot record, the forging sites and loss are of 8249a12 with one experiment that [blocked UDP](#blocked-udp) describes. A further `key activate` of that build had no failure, and 56 in its worst second.
Several runs shared their hosts with other clusters, and nodes were added during two quarantines.

## All start at once without cookies

8,000 workstations need 1.92 million handshakes. One run each, on different hosts:

| Cores of a load machine | Dials | Failed | Normal after | Dispatch lag p99 | Busy |
|---|---|---|---|---|---|
| 4 (8f943c2) | 2.41 million | 604,973 | Over 190 s | 6.6 s | A load machine 98%, a server machine about 65% |
| 8 (8b0ff64) | 2.00 million | 15,850 | 53 s | 76 ms | |
| **4 (1f9569f)** | 1.94 million | 201,073 | **123 s** | 1.9 s | A load machine 98% for 115 s, of which its host took 15 points |

In the first run, the dialer kept a dial's token only after 2.5 s, so it held the load machines' queues at half the timeout. A fifth of the dials expired. On one machine, late probes also started checks, and wrong verdicts moved routes to TLS.

| Change | Gain by itself |
|---|---|
| The certificate and secrets files are parsed only after their content changes. | One poll of 17 keys takes 13 µs instead of 69. Polls fell from 10% of a load process to 2%. |
| A dial is slow at 0.5 s above the client's fastest. | See the next table. A fixed limit of 0.5 s fails 14 of 30 operations at a round trip of 400 ms. |
| Each reason has its own queue, and background dials wait for the required ones. | A tick no longer visits 240 queued routes: 5% of the CPU time before, on one machine, and 1.4% on the bed now. A route that a request needs also goes to the front; it had kept its random position among the background dials. |

One load process on one core of a busy machine, against 240 local servers, without delay. The variants of each group ran at the same time, once each, and all have the first change.

| Clients | Variant | Distinct cookies | Expired dials | Failed operations |
|---|---|---|---|---|
| 450, 60 s | Queues, and slow at 2.5 s | 39,800 | 4,678 | 15,990 |
| | At 1 s | 43,600 | 445 | 12,595 |
| | At 0.5 s | 45,100 | 1 | 11,703 |
| 400, 100 s | The former dialer | 70,500 | 10,481 | 19,699 |
| | Queues, and 0.5 s above the fastest, until the grant | 89,200 | 7 | 7,944 |
| 400, 100 s | The former dialer | 58,400 | 14,227 | 22,259 |
| | **The same until the handshake's end** | 82,900 | 32 | 11,076 |

Measuring until the grant failed `TestProposersOnSlowLinksPreemptEachOtherOnce`, because a grant queues behind the client's own large values.

Under 1% of the dials are now waste, so the handshakes' CPU time is the limit: 15,600 a second on 48 cores, or 3 ms each with the tunnels, the kernel and the load.
In a load process, dials take 37%, of which Ed25519 verification is 10 points, and the garbage collector 11%. Operations fail because at first they need about 50,000 handshakes a second.

Not built: a cache of verified certificates, which would help only a process with hundreds of clients. Omitting the probe after most handshakes would save two packets each, but would delay the detection of a partly blocked network.

## Blocked UDP

A tenth of the workstations are blocked from the first second, and share their load machines with the others. No operation failed. The runs are in their order on one bed, each with the same saved cookies.
During the first three, two load machines lost 20 to 50% of their CPU time to their hosts.

| Build | Read p99 of the median second after 27 s | Write p99 after 5 s | Dials |
|---|---|---|---|
| 1f9569f: after the verdict, the client dials every server in the background | 37.1 | 153 | 195,000 |
| Without those dials, as before | 56.1 | 140 | 125,000 |
| 10a8415 | 40.0 | 96 | |
| 1f9569f | 31.1 | 128 | 195,000 |
| 10a8415 | 33.1 | 96 | |
| 8249a12, and a write's Queries dial all members | 30.7 | 129 | 195,000 |
| **No background dials, and every operation dials all members** | 33.0 | 90 | 156,000 |
| No background dials, and only writes dial all members | 37.9 | 96 | 125,000 |

The background dials were a wrong guess: they nearly saturate the load machines for 15 s. The cause was the rule that [an idle client reconnects to only x+b members](scale-bottlenecks.md). It recognized a lost connection by a known round trip, which a saved cookie also has.
10a8415 escaped it by reporting such a route as connected. The rule now applies only after a connection has failed or been evicted. The measured variant had no such rule at all, which is the same where no connection ends, as here.

## The hot record beside 10a8415

Alternated runs of 40 s on that bed, each release with its own servers. The first pair had the starved load machines.

| Build | Read p99 of that record | Of the others | Write p99 of all records | Of that record |
|---|---|---|---|---|
| 1f9569f | 44.9 | **31.7** | 72.0 | 75.9 |
| 10a8415 | 46.8 | 26.4 | 73.2 | 89.3 |
| 1f9569f | 42.4 | 25.0 | **77.0** | **90.2** |
| 10a8415 | 42.8 | 24.8 | 67.6 | 74.7 |
| 8249a12 | 39.0 | 24.6 | 64.3 | 69.2 |

Bold is over 10% above the next run of 10a8415. Two bursts decide a run's write p99, so it varies by more than that within one build.

## A Store must reach every member

The window of two under congestion refused a Store for some members only. With four of nine disks wiped, a version that one or two survivors hold leaves its record undecided.
`TestServiceReturnsWithoutAnOperator/four-wiped` failed once that way. Six at a time on two cores, it failed 12 of 12 runs, with 1 to 17 undecided records, and none of 12 once congestion limited only the other requests.
A lost datagram can still cause it, because n=9 with four lost disks is beyond [the limit](../docs/guarantees.md#progress) for undecided records.
