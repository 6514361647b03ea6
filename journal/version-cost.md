# The cost of the longer version

## Problem

Conditional writes grew a version from 48 to 80 bytes in memory. The target is a cost under 3% of the peak benchmark.
[Five pairs of runs](conditional-writes.md#cost-of-the-longer-version) gave 4.7%, with single pairs from 9% faster to 11% slower, and compared two commits that are now old.

## Method

The baseline is the same commit without the three fields, in memory, on the wire, in the index and on disk. Conditional writes do not work in it, and the benchmark has none.
[short-version.patch](short-version.patch) makes it from 1a70622. It gets every optimization below too, so that only the length differs.

Each run is `maskstore-harness run scenarios/peak.toml --set duration=6s --set processors=16`, on a 32-core virtual machine that ran nothing else.
The cost is the mean logarithm of the ratio within a pair of consecutive runs, with Student's 95% interval.

## Results

| Commit | Order in a pair | Pairs | Median operations/s: short, long | Throughput lost |
|---|---|---|---|---|
| 6837478, with CPU profiles | Short first | 10 | 215,700; 213,500 | 0.9% ± 1.3% |
| 6837478 | Long first | 10 | 218,000; 209,000 | 4.4% ± 2.4% |
| 1a70622, fewer copies in a read and in the codec | Alternating | 14 | 217,600; 211,700 | 2.1% ± 2.9% |
| **All** | | 34 | 217,600; 211,500 | **2.4% ± 1.4%** |

The estimate is under 3%, but its interval reaches 3.8%. In the third series the first pair, during which the cores waited 26 s for the host's, has the long version 11% faster. Without it that series gives 3.0%.

The first series alone looked like a clear pass, and was wrong to trust. In every series the throughput rose by 15 to 20% over the first minutes, which favours
whichever commit runs second. A comparison of this size must alternate the order too.

## Where the time goes

Shares of the samples in the first series' profiles:

| Process | Package | Short | Long |
|---|---|---|---|
| Load | `protocol/register` | 17.3% | 18.3% |
| Load | `protocol/wire` | 8.2% | 8.1% |
| One server | `protocol/replica` and `storage` | 11.8% | 13.2% |

The clients use about 55% of the CPU, so those differences add up to 1.2%. In the register's code most samples fall on the first load from a candidate or on the copy of a page:
with 8,192 operations in flight each reply finds its operation out of the cache, and a longer version occupies more lines.

## Changes

| Change | Evidence in the profile | Gain by itself |
|---|---|---|
| Test for the zero version by words | `memequal` on 80 bytes was 0.8% of the load process | With the next two, from 2.7% ± 1.5% to 2.1% ± 2.9%: not significant |
| Pass pointers to versions in a read's evidence | Copies before each comparison | |
| Put the fields that a blind comparison reads first | They spanned all 80 bytes, and now 56 | |
| Search and scan a server's pending lists in place (83e3550) | The binary search was 1.8% of a server | Not measured |

Not built: moving the three fields behind a pointer, which would break the public `Version` and make the collector scan the servers' lists.
