# One state machine for a partition, and one message for each command

## Problem

A partition had three states and six booleans, assigned in seven files. Of their 192 combinations, nothing said which could occur.
`Status` changed state in three ways, a `Remove` with mark 0 emptied a partition, and `Activate` had three meanings, which the server told apart by its own state.

## Decision

`replica/lifecycle` has seven phases, three states of the copies and one fact about read errors. `Apply` is pure, and its table lists every change of the phase.
A test checks ten invariants on all 1,176 transitions. The per-record states of undecided records stay in `replica`, because they depend on the log's unreadable tails.

Six commands have their own kinds ([wire protocol](../docs/wire-protocol.md)). They landed before release 0.5.0, so the adapter for revision 4 could be deleted with that revision.

| Option | Outcome |
|---|---|
| One enumeration for the phase and the copies together | 21 states, most of whose rows are equal. Not built. |
| A pointer in `wire.Request` for each command | 48 more bytes in every request. One interface field has 16. |
| A method of that interface that encodes the command | The codec would escape to the heap in every request. A type switch avoids that. |
| Keep `AcceptDisk` inside the next poll | It saves one request for each start, and lets `Status` write the manifest. Dropped. |

## Comparison with the old code

Before the old fields were deleted, both ran side by side. Every control request, opening and manifest compared them for each partition, and a difference ended the process.
There was none in 1,500 seeds, the simulator's scripts and the replica's tests (both with `-short`). Together they reached 24 of the 42 states.

One difference is deliberate. "Has records" now includes a version that awaits its fsync in every rule; before, half of the rules ignored it.

## A mistake that the tests would have caught late

An agent that a restarted server has not admitted yet must still be able to mark an old disk. That exception hid in the handling of `Status`, and now names `MarkStaleDisk`.
