# Measuring hot records, overload and liars that aim at latency

## Problem

Release 0.1.0 stopped serving after a 3 s pause of three servers on half-idle links, and no scenario could show that on one machine:
the emulated links had no shared bandwidth. The reports hid the hot record in the overall p99, no liar aimed at latency, one
`writer-crash` took 300 ms and a whole client, and under overload the load process itself was the bottleneck.

All figures are from a shared 32-core machine at a load average of 30 to 115. They are noisy, and single runs unless three are given.

## Crashed writers

| Option | Result |
|---|---|
| Repeat `writer-crash`, which cuts a new client's links at the first large TLS record | Not built. 1,000 writers would take 12,000 handshakes, which would be the fault instead. |
| **Query, seal and Store over one shared set of connections** | 1,000 of 1,000 left a write of unknown outcome. The holders are chosen exactly, down to one server. |

The writers' client later gained datagrams. On starved cores, its window of two then refused their Queries, and as few as 124 of 300 writes were injected, so it uses only TLS again.

## Shared bandwidth

Each direction of a server's link is a byte counter that drains at the current rate. The bytes stay with their connections, so a
change of the rate also applies to what is queued. Replies are paced where the client reads them. To keep the backlog in the server's socket:

| Option | Result |
|---|---|
| `TCP_WINDOW_CLAMP` with a 64 KiB buffer, chosen first for fear that a full buffer drops packets | Failed: after some traffic, the server's socket held 0 of 20,000 bytes. |
| **`SO_RCVBUF` of three packets, with Ethernet's segment size** | It holds more than half. |
| Network namespaces and `tc` | Not built: they need privileges that CI lacks. |

The emulation is expensive: the load process used 4.8 ms of CPU per operation at 725 operations/s, clients included.

## The reduced congestion scenario

The read of 0.1.0, with three of nine servers paused for 3 s:

| Values, rate and bandwidth | Cores | After the pause |
|---|---|---|
| 2 KB, 300/s, 10 Mbit/s | 2.9 | Recovers in 5 s |
| 256 B, 120/s, 1 Mbit/s | 1.3 | Operations fail for 10 of the remaining 12 s |
| **256 B, 120/s, 0.9 Mbit/s** | | 1,464 operations fail |
| 256 B, 120/s, 0.7 Mbit/s | 1.0 | Operations fail until the end |

Scaling the rate and the bandwidth alike does not reproduce the collapse, because a lower write rate also leaves shorter pending lists.
Smaller values make the lists dominate again. With pages, the chosen scenario had no failure, and its p99 was normal after 2 s (3 s on two cores).

## The load generator

The open loop passed arrivals to its callers through one channel, which wakes them in turn. After one stall it therefore kept using
all 32,768. Each had a history chunk of 7 KB, each dropped arrival was recorded at once, and `gc_percent = 400` multiplied all that by five.
Now idle callers form a stack and share one history, drops are counted until the run ends, wake-ups are bounded for all dispatchers
together, garbage is capped, and the default limit covers one second of arrivals. These changes were measured only together, on four threads, against a store that only sleeps:

| Case | | Before | After |
|---|---|---|---|
| 100,000/s for 8 s, with one stall of 0.5 s | Thousands finished in time | 616, 630, 766 | 790, 798, 799 |
| | Dropped | 0, 4,649, 32,948 | 0, 0, 0 |
| | MiB | 470, 485, 562 | 348, 353, 362 |
| 800,000/s, 131,072 callers, 1 s latency | MiB | 1,708, 1,863, 1,874 | 1,023, 1,025, 1,104 |

The original case, 70% of a real cluster's peak on a quiet machine, was not repeated here.

## Comparing lies

Each behavior gets new clients, because those that had met one lie would avoid the servers and hide the next. The references kill the
servers instead of pausing them, which is the stricter comparison: a client learns of a closed connection at once.
In the first run the references alone varied from 32 to 117 ms, so only `large-values` (16 to 36 times) was clearly beyond the noise.

`crypto/tls` cannot send a KeyUpdate on request. That liar takes its traffic secret from the key log and builds the records itself, so it sends no replies in between.

## Changed fault tests

| Test | Change | Why | Commit |
|---|---|---|---|
| `TestEveryMutationIsCaught` | The search skips every violation that is not a wrong answer, not only outages. It still needs a wrong answer within the same seeds. | More behaviors shifted the draws, and the first violation of `skip-fsync` became a corrupt segment, which that flaw does cause. | "Search past a mutant's storage errors for its wrong answer" |
| Open loops above 32,768/s that do not set `outstanding` | The default limit is one second of arrivals. | The limit belongs to the generator. At 170,000/s it turned a stall of 0.2 s into failures of 10 s each. | "Let an open loop outlast a stall of one second" |
| The simulator, `soak` and `TestEveryBehaviorIsMasked` | They draw from 28 behaviors instead of 12, so a seed gives another run. | New behaviors | "Add liars that aim at latency and resources", "Add liars that flood pages and follow-ups, and document the wide-area runs" |

## The comparison of all behaviors

At ef39347, one full run and three partial ones on a nearly idle machine: [Performance](figures-0.7.0-one-machine.md#lying-servers). The partial ones repeated the behaviors that had looked worst.

- The first reference of every run has a p99 of 43 to 54 ms for idle clients at 64 KB, and the later ones about 30. That flatters the first five behaviors in this column.
  Against the later reference alone, the second run of `stale` has 1.6 there, and the first 0.98.
- At cc23a35, three comparisons shared one machine and used 19 cores. Their reports overwrote each other, but what remained had ratios of 1.29 to 1.90 for
  `inflate`, `not-found`, `wrong-record`, `silent`, `delay-gradually`, `stale`, `flood-key-updates`, `flood-maps` and `flood-duplicates`, mostly in that column.
  Each was then run at least twice alone. Only `flood-maps` exceeded 1.25, once in four runs.

An earlier run of `overload-open` with 0.2.0, of 2 s, gave 11% of the peak for an unknown reason. None of the twelve runs at cc23a35 is below 84%.
