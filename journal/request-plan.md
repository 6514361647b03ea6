# Whom a read asks, and for which value

## Problem

Five matching replies decide a read. Asking all nine costs 80% more messages; asking five costs a second round
whenever one of them is slow, lies, or has a write in flight.

## Measurements

Commit fa258aa has an environment variable for each option. Three alternated passes of 4 s on a 32-core
AMD EPYC virtual machine. The host was contended during the first pass, so compare the last two.

| `scenarios/peak.toml` | Thousand operations/s | CPU µs | Rounds per read |
|---|---|---|---|
| Chosen: five, one value, all nine on a record that was contended | 121, 185, 194 | 212, 153, 150 | 1.5 |
| Always all nine, three values (`X_NARROW=0`) | 164, 185, 186 | 169, 156, 157 | 1.36 |
| No memory of contended records (`X_HINT=0`) | 177, 191, 185 | 158, 151, 156 | 1.57 |
| Five, three values (`X_VALUES=3`) | 164, 187, 177 | 171, 154, 164 | 1.5 |
| The committed value instead of the highest (`X_CHOICE=2`) | 154, 182, 186 | 175, 157, 157 | 1.63 |

| `scenarios/open-loop.toml` | CPU µs | Read p50, ms | Read p99, ms |
|---|---|---|---|
| Chosen | 668, 676, 670 | 1.36, 1.10, 1.06 | 6.4, 4.0, 4.3 |
| Always all nine | 760, 755, 760 | 0.79, 0.75, 0.80 | 6.4, 4.2, 6.1 |

We expected a third from asking five. It gives 11% of the CPU at 33,000/s and about 3% at the peak, and costs
0.3 ms at the median. At the peak, 18,000 writes/s each stay in flight for about 60 ms, so a third of all reads meet
one and end up asking everyone. We kept the adaptive plan for the CPU, since the p99 is no worse. The memory of
contended records buys no throughput; it stays because it saves those reads a round (peak p99 108 and 105 ms against 114 and 122).

An idle client always asks everyone: it cannot know who has failed since its last operation.

## Pending values from every member

On real machines the contract's p99 was set by the 2% of reads that took three rounds: learn the versions, fetch
the value, write it back. The version to write back is nearly always some member's highest pending one. So members that
are not value providers now send that value, if they have one. A quiet record adds no bytes, and a saturated client does not ask.

150 clients, 2 to 30 ms, 1,000 operations/s on 200 keys, half of them writes; three alternated runs on a loaded machine:

| | Three-round reads of 2,456 | Read p99, ms |
|---|---|---|
| Before | 148, 164, 148 | 54.1, 53.4, 54.3 |
| After | 65, 58, 57 | 51.5, 51.6, 51.6 |

## What failed

- **Counting every disagreement against a server.** Under contention all nine crossed the threshold and were
  "avoided", so every read asked everyone, and `X_NARROW=0` changed nothing. Only reads in which at most b
  members differ count now.
- **Hedging at the mean round trip plus four deviations.** Replies arrive in batches of near-equal samples, so the
  deviation collapses. In the baseline under overload, ticks took 45% of the load process's CPU. The margin now
  adapts so that 2% of reads hedge.
