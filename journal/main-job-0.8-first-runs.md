# The main job after the first changes of 0.8.0

These runs show what [overload control](fleet-overload-control.md), [rounds](client-rounds.md), [the replica's changes](replica-executor.md) and [the new queue](hot-record-queue.md) gave together.
They used one virtual machine of 32 cores that ran nothing else, and every history of the harness was linearizable. No run used separate machines.
Cells list three runs. The host withheld CPU time from most runs of the first two tables, so only large differences count.

## Cost

Release 0.7.0 and commit 850ddaaa ran alternately, for 4 s each. `peak` had `processors=16`.

| Scenario | 0.7.0 | 850ddaaa | Target |
|---|---|---|---|
| `peak`, thousand operations/s | 131, 151, 176 | 194, 233, 226 | About 420, four times etcd |
| Its µs per operation, of which the servers | 178, 149, 139; 83, 67, 62 | 121, 106, 110; 64, 53, 55 | 59; the roofline is 17 |
| One client with 512 calls, thousand operations/s | 50, 55, 50 | 51, 51, 44 | |
| Its µs per operation | 165, 151, 164 | 118, 115, 127 | |
| `workstations`, the servers' µs | 446, 522, 413 | 326, 341, 343 | 250 |
| The same of clients and servers | 1,322, 1,311, 1,289 | 1,066, 1,105, 1,109 | |

Undisturbed, 0.7.0 reaches about 200 thousand at 130 µs, so the first row overstates the gain, which is nearer 15%. etcd was not run again; it reached 102 to 111 thousand on such a machine.
**Every cost target is missed.** Writes still run as single executions in the client, one goroutine leads a client's rounds, and a workstation's operation has nearly as many datagrams as before.

## The hottest record

`hottest-record` ran for 10 s at 850ddaaa, with 10,000 reads and 1,000 `PutIf` calls a second, two forgers, and round trips of 2 to 30 ms. No operation failed.

| | Runs | Target |
|---|---|---|
| Read p99, ms | 38.6, 33.0, 33.1 | |
| Its ratio to the harness's network limit of 26.8 ms | 1.44, 1.23, 1.24 | 1.15 |
| `PutIf` p99, ms | 146, 147, 134 | 140 |

## Overload

Twelve servers shared one core, at commit 3f69a6f5. The load had the other 31.

**With 3,000 workstations the collapse is gone.** The load was 1,500 calls/s, with 5,000/s for 10 s, and the sockets had small buffers.
Latency was normal 1 s after the surge in all three runs, without a handshake. Release 0.7.0 needed 32 s or more. Between 1,000 and 3,000 calls succeeded in each second of the surge.

**With 25,000 workstations it is not.** `fleet-overload` ran with its default `peak` of 2,500 calls/s, which was not calibrated, and is probably above that fleet's capacity.

| Offered, times 2,500/s | Figure | Runs | Target |
|---|---|---|---|
| 0.9 | Share of the calls that succeed | 0.74, 0.94, 0.82 | 0.999 |
| 2 | Successes over 2,500/s | 0.47, 0.54, 0.55 | 0.9 |
| 2 | Read p99, ms | 282, 253, 306 | 200 |
| 5 | Successes over 2,500/s | **0.028, 0.013, 0.017** | 0.6 |

In the last two runs the dispatch lag's p99 was at most 107 ms, so the load processes were not the cause. The figures of the recovery were not kept.

The cause is not traced. The simulator predicts full goodput, so it lacks a cost. Two candidates are the retries of a surge's first seconds, and refusals that cost more than the simulator assumes.
A third is that 25,000 workstations miss the server's cache of sessions, so each admitted request opens a cookie and expands two keys.

Three single runs at commit e2e5ccc2, with lower rates, point to a fourth: **dials**. The host withheld CPU time from them, and the first two dispatched their calls late.

| Workstations; `peak` | Dials | Retransmissions | Dispatch lag's p99 | Failed operations |
|---|---|---|---|---|
| 25,000; 1,800 | 59,927 | 520,012 | 5.3 s | 157,662 |
| 25,000; 1,200 | 70,518 | 508,425 | 0.9 s | 89,063 |
| 5,000; 1,800 | 21 | 96,394 | 2 ms | 139,251 |

A workstation that gets no reply at all suspects a firewall, and dials. A server drops silently what has waited for 250 ms, and its limit on handshakes exempts the agents' address, which all clients share on one machine.
The next run should give the clients another address, and count their dials by the rule that allowed each.
