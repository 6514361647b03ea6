# Removing abandoned writes

## Problem

A failed write that reached at most b correct servers stayed pending until a higher version committed. Conditional writes keep their counter, so they never
supersede it, and liars could make it replace all of them at any time. `TestRemovedWriteReplacesNoConditionalWrite/0_agents` shows that.
Crashed writers' versions also cost every read of a quiet record one round for each 12 of them on a server.

## Options

| Option | Outcome |
|---|---|
| Drop the version after a vote | Loses writes: a reader counts the copy between the vote and a delayed drop. |
| Let every lookup cancel the mark, so that clients need no change | A record that is read every 2 s is never cleaned. |
| Mark with a token that the agent draws, as first designed | **Loses writes.** A Store cancels the mark, a late duplicate of the Mark restores it with the same token, and the Remove deletes an acknowledged copy. `TestDuplicateMarkDoesNotReviveACanceledRemove` has the schedule. Two agents would also overwrite each other's tokens. |
| The server numbers the marks (chosen) | A Remove takes only versions marked without interruption since that number, under that boot ID and map. |

The second vote was designed as a read. It uses listings instead: a read that hears the two holders and two liars first completes the very write that is being
removed, it pages through thousands of versions 12 at a time, and it says nothing about versions below its result.

An epoch change or a crashed agent leaves marks behind that no Remove can use. They cost at most one write-back, so nothing clears them.
A catch-up needs no rule for marks: only an active record is marked, and leaving that state changes the boot ID. `settle` and `recover` do need one, because they count listings toward a write quorum.

## Durability

| Option | Outcome |
|---|---|
| Compact the value's segment at once | Copies up to 64 MiB for one version. |
| A removal entry that compaction always copies | The copy can pass a later Store of the same version, and delete it at the next start. |
| Copy it only while the version is neither held nor superseded, and an older segment exists (chosen) | Both conditions have a mutation. |

## Limits

Liars that vouch for the write before its removal, a paused client that has its value, and a holder that is offline or restored from an old disk can still make it take effect.
That is linearizable, since its outcome was unknown.
