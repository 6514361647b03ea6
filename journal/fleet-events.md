# Operator actions, starts and upgrades under load

[Scale](../docs/scale.md#the-contract) has the current figures and the machines. This page has their builds, and the runs that failed on the way.
Times are the read p99 of the worst second, in ms, on the one-fifth bed.

## A new map

| Build | `key activate` | Quarantine | What had changed |
|---|---|---|---|
| 10a8415 | 89% of the operations failed. | | |
| 06df436 | 633 | 2,027 | The [new client](client-redesign.md). No operation failed from here on. |
| 31e8dda | 51, 61, 64 | 439 | A workstation saves a map at its next poll. Before, 667 of them waited for one disk at once. |
| 94b2938 | | 441 | A refused operation restarts after each map exchange. Removed again. |
| 8f943c2 | | 91, 105, 118 | A server [finds its partitions](placement.md#a-servers-own-partitions) 14 times as fast. |

The full-size runs are of e80b62b. The renewals at one fifth are of 31e8dda, the upgrade of 06df436 and the power loss of 83e3550. The other runs at one fifth are of 8f943c2, except for the second hot record, blocked UDP and loss, which are of 5c901fa.
Several runs shared their hosts with other clusters, and nodes were added during two quarantines.

## All start at once without cookies

8,000 workstations need 1.92 million handshakes. One run each:

| Cores of a load machine | Dials | Failed | Normal after | Dispatch lag p99 | Busy |
|---|---|---|---|---|---|
| 4 (8f943c2) | 2.41 million | 604,973 | Over 190 s | 6.6 s | A load machine 98%, a server machine about 65% |
| 8 (8b0ff64) | 2.00 million | 15,850 | 53 s | 76 ms | |

The load processes had 23 of their 48 cores; the tunnels and the kernel took the rest. In one process, 37% of the CPU time was in dials, of which Ed25519 verification took 9.5 points,
and 10% was the garbage collector. That gave about 12,700 dials a second, so even without waste the handshakes take 151 of the 180 s. A starved process also abandons a fifth of its dials.

Not tried: pausing background dials while requests wait, and fewer handshakes for each workstation, such as one for each site.

## Blocked UDP

With a tenth of the workstations blocked from the first second, no operation fails. Latency stays near 40 ms until the 40th second, and 10a8415 had 33 ms after 27 s.
The run has 130,000 dials, and the blocked clients share their load machines with the others. Two earlier runs were invalid: waiting for the blocked clients to connect outlasted the setup, so the scenario needs `cold_start=true`.

## A Store must reach every member

The window of two under congestion refused a Store for some members only. With four of nine disks wiped, a version that one or two survivors hold leaves its record undecided.
`TestServiceReturnsWithoutAnOperator/four-wiped` failed once that way. Six at a time on two cores, it failed 12 of 12 runs, with 1 to 17 undecided records, and none of 12 once congestion limited only the other requests.
A lost datagram can still cause it, because n=9 with four lost disks is beyond [the limit](../docs/guarantees.md#progress) for undecided records.
