# Latency of a hot record

## Problem

The target is a read p99 of 1.25 times the seventh reply to a bare probe, and at most 46 ms, also with two liars. [The method](recovery-of-a-hot-record.md#problem) is that of the recovery.
The probe is a program of 130 lines that sends 260 bytes to each correct member of the record's group 100 times a second. Three of them answer with 2 KB.

## Where the slow reads spend their time

Hot reads above 44 ms, by what they waited for last, in one run each at 604dc65:

| | The seventh page came after 44 ms | A later page | A follow-up | A write-back | A Fetch |
|---|---|---|---|---|---|
| No fault | 69% | 13% | 7% | 10% | 0.3% |
| Two forgers | 52% | 0.5% | 18% | 28% | 1% |

The server process uses 0.27 cores, of which 60% are system calls and 9% the replica. Its machine uses 1.3 of its two cores, and the host takes another 0.1 to 0.25, in stalls of 10 ms or more.
A machine sends 8,000 to 12,000 packets a second and receives 5,500. A bare probe meets the same stalls, but depends on seven round trips. A hot read also depends on the
writer's Store to each of the seven, their fsyncs and their follow-ups. With two liars there is no spare member, so one stall on any of these paths delays it.

## Alternatives

The hot record's read p99 in ms, and the p99 of the probe's seventh reply from all load machines together in the same run:

| Variant | No fault | Two forgers |
|---|---|---|
| 604dc65 | 57.5 / 43.8 | 80.1 / not probed without the liars |
| **Windows end 5 ms after the seventh reply is due** | 47.3 / 34.5; 66.2 / 49.5 | 99.8 / 64.9; 88.6 / 58.7 |
| About 10 ms | | 134.7 / 73.4; 256.6 / 77.6 |
| About 18 ms | | 91.5 / 62.4 |
| For a contended record, values from the fourth to sixth nearest only | 45.6 / 34.4; 42.3 / 32.8 | 115.2 / 49.4; 84.0 / 58.4 |
| That, with 10 ms | | 72.4 / 48.6; 146.2 / 68.6 |

Longer windows save write-backs, but their follow-ups raise the probe's own time: they are about a third of the packets that a server sends. Fewer values save a tenth of the bytes,
but raise the second rounds from 2 or 3% to 5%. No variant differs from the chosen one by more than its own runs differ.
Not built: holding a near member's follow-ups until 5 ms before its window ends, which would save about a sixth of the packets, and needs a timer for each Read.

## The final runs

[Scale](figures-0.3.0-scale.md#hot-records-and-congestion) has those of ef39347. With 4 cores a server's machine is 36% busy instead of 65%, and the reads follow the probe second by second:

| 4 cores | p99 of each second, ms |
|---|---|
| No fault: reads | 31, 30, 32, 31, 30, 31, 31, 31, 43, 30, 32, 63, 31, 32, 31 |
| Probe, from all load machines | 30, 29, 32, 32, 28, 31, 32, 32, 42, 30, 35, 62, 27, 31, 31 |
| Two forgers: reads | 35, 176, 111, 37, 73, 59, 41, 37, 36, 86, 39, 44, 48, 40, 35 |
| Probe | 32, 76, 72, 35, 67, 57, 38, 34, 34, 72, 35, 39, 44, 46, 34 |

So these machines cannot show the target with liars, because the probe alone needs 55 to 68 ms. The reads still take 1.7 to 4.0 times as long as the probe on 2 cores.

**Possibly worse than before.** With liars on 2 cores, the final runs have a p99 of 94 to 273 ms and 13 to 19% second rounds, and the one run of 604dc65 had 80 ms and 7%.
The hosts differed, and the two were not run alternately. Since 95f5e60 the wait for follow-ups no longer grows with queueing, which may cause more write-backs on saturated machines.
The next thing to measure is a wait that includes up to 10 ms of it.
