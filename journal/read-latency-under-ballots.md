# Whether ballots slow the reads of a hot record

## Problem

In the first prototype of [ballots](../docs/conditional-writes.md), alternating plain and conditional writes made a hot record's reads 2 to 40 times slower.
The design is acceptable only if such a record's read p99 stays within 1.1 times that of release 0.4.0. Two of six cases missed that in release 0.5.0, which this page describes.
[Later changes](hot-record-reads.md) have removed the causes.

## Method

Each case ran three times on 26edd99 and three times with ballots, alternately, on an otherwise idle 32-core virtual machine. The scenarios are in `scenarios/`.
The benchmarks run with `go test -run '^$' -bench NAME ./internal/harness/runner`. Every scenario's history was linearizable. Times are in ms.

## Reads

| Read p99 | Commit | 0.4.0 | Ballots | Ratio of the medians |
|---|---|---|---|---|
| `hot-edits` | fc0373d | 56.0, 55.2, 57.2 | 53.9, 53.3, 55.3 | 0.96 |
| `hot-mixed-edited` | fc0373d | 46.7, 47.3, 47.1 | 41.4, 42.8, 40.8 | 0.88 |
| `hot-mixed` | fc0373d | 50.9, 49.1, 45.7 | 61.3, 31.6, 60.2 | **1.23** |
| `SustainedPatches/100B`, over its limit of 30 ms | fc0373d | 1.92, 1.85, 1.96 | 2.72, 2.45, 2.53 | **1.32** |
| `mass-casualty`, one usable pair | 5473e34 | 92.5 | 95.3 | 1.03 |
| `mass-casualty-edited`, one usable pair | 5473e34 | 97.9 | 102.7 | 1.05 |

At 5473e34 the last scenario did not always edit its record, so that row proves little. `SustainedPatches/1000B` has no usable run.

Commit 1ee96f0 shortened the reads that overlap an edit. Before it, `hot-edits` took 62.4 against 54.6 in one pair, and `hot-mixed-edited` 56.3 to 57.1 against 43.7 to 51.8.
`hot-mixed` took 53.5, 47.6 and 52.6, so its slow runs have become slower since, and its fast one faster.

## Writes

| Write p99 | Commit | 0.4.0 | Ballots |
|---|---|---|---|
| `edits` | 1a50f77 | 241, 235, 238 | 112, 114, 114 |
| `edits`, CPU per operation in µs | 1a50f77 | 6,082, 6,199, 6,607 | 3,445, 3,108, 3,465 |
| `hot-edits` | fc0373d | 151, 169, 144 | 74, 73, 74 |
| `SustainedPatches/100B` | fc0373d | 593, 570, 593 | 238, 244, 236 |
| `hot-mixed` | fc0373d | 61, 61, 60 | **231**, 71, **276** |
| `hot-mixed-edited` | fc0373d | 61, 61, 62 | **177, 164, 165** |

In `GatewayBursts` at 1a50f77, 200 PATCHes through two gateways took at most 0.45 s in 90 bursts beside two liars. 200 PUTs took up to 1.05 s.
[That tail has been fixed](queue-under-ballots.md), and was not measured on this machine again.

## Runs that the host spoiled

In these runs the virtual CPUs waited for the host for 500 to 2,300 s in all, against under 50 s in the others.

| Read p99 | 0.4.0 | Ballots |
|---|---|---|
| `mass-casualty` at 5473e34 | 39,398, 885 | 12,824, 646 |
| `mass-casualty-edited` at 5473e34 | 31,001, 14,223 | 14,723, 169 |
| `hot-edits` at 5473e34 | 87.5, 61.3 | 63.1, 62.0 |
| `hot-edits` at d22400f | 831, 74, 423 | 72, 82, 205 |
| `SustainedPatches` at d22400f, both sizes, over the limit | 2.0 to 36; one of six runs failed | 7.7 to 33; three of six failed |

The last row still exposed a real fault: every member decoded the whole request table for each new ticket. Commit 80cf246 fixed that. The figures of fc0373d above include that cost.

## The first attempt to make ballots the default

Commit 81b1df8 creates new clusters with ballots, and its successor reverts it. With it, the two cases above miss their bound, and two tests in `test/e2e` fail:
in `TestByzantineServers` the forgers refuse requests instead of lying, and in `TestRecoveredPartitionsAwaitTheRestore` a `settle --choose` exits with 1. [Agents' endorsements](agent-endorsements.md#what-the-gate-broke) caused both.
That commit also lets import and restore replace a value that does not decrypt, and has the expected failure of network-20. Commit fd11d57 applies it again.
[ballots-lead-1](bugs/writers-starve-a-catch-up.md) was one failure of `TestRecoveryWithBallots` at 44b24f2 on overloaded cores, in which a record with four pending holders stayed undecided.
