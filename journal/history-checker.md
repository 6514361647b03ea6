# Checking histories with hundreds of concurrent operations per key

## Problem

Every key's history must pass Porcupine, and a timeout is a failure. Porcupine searches for a linearization, which is
exponential in the number of concurrent operations. With Zipf 0.99 and 8,192 outstanding operations, the hottest of
100,000 keys gets 8% of the load, so hundreds overlap. Its cache also copies a bit set of the whole history at every
step, which is quadratic in a key's length, and the hottest key of a 15-million-operation run has 1.2 million.

## Options

One key, 2,000 operations, a third of them writes; single runs on a busy 32-core AMD EPYC virtual machine.

| Operations that overlap, about | Porcupine's own search | Zone rule, then Porcupine verifies |
|---|---|---|
| 4 | 12 ms | 12 ms (first call) |
| 8 | 64 ms | 6 ms |
| 16 | no result in 5 s | 5 ms |
| 32 | no result in 5 s | 4 ms |
| 400 | no result in 5 s | 5 ms |

Not built:

- **Split the history where no operation is in progress.** A hot key never has such a point, and one write of unknown
  outcome removes all later ones.
- **Order by the store's version numbers.** The check would trust the system under test, and would not apply to another store.
- **The zone rule alone.** It is exact and fast, but then one function of ours decides every fault test.

## Decision

Values are unique, so a write and the reads that return its value are adjacent in any linearization, and the problem
reduces to sorting these zones (Gibbons and Korach). That gives either a violation, with the two operations that
conflict, or a complete order. Porcupine then gets a register that accepts operations only in that order. Its search
cannot branch, and it still decides real-time order and register semantics by itself, so a bug in the zone rule can
raise a false alarm but cannot pass a bad history.

Windows of 32 operations remove the quadratic cost. Checking windows separately would be unsound: an operation in a later
window may have ended before one in an earlier window started. So each window begins with a write that has the previous
window's final value and the latest start of everything before it. `TestVerifyLinearizationRejectsStaleReadAcrossWindows` covers this.

Both checks agree with Porcupine's unconstrained search on 10,000 random histories, at least 1,000 of each verdict.

| History | Time, 32 busy cores |
|---|---|
| 15 million operations, 100,000 keys (`BenchmarkCheck`) | 4.5 s |
| 40 million synthetic operations, 4.4 million keys, with the whole report | 27 s |

## Preloaded values

The preload is not recorded, which saves 8 million operations. A key's reads may instead return one value that no
recorded write stored, and only before every write. A value's header says which run and phase wrote it, so "not found" on
a preloaded key, or an earlier run's value after this run's preload, is still a violation.
