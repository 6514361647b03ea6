# Stalls, and recovery from the surviving copies

## Problem

The simulator excused seeds that never finished, four wiped disks stranded records on which five servers agreed, and past the fault model the only way out was a backup.

## Wiped members in a write-back

An incomplete member counted only in its own catch-up, so five intact servers and one target never made seven. Counting all of them is unsafe:
a wiped server returns to its bundle's map, and enough of those revive a fenced epoch (`TestWipedMembersDoNotReviveAnOldEpoch`).
The design asked for enough sources that answered within the same acknowledgement window. The read requires them among the holders themselves,
which needs no further timestamps. `scenarios/four-wiped.toml` then left none of 20,000 records undecided, and the four were active after 11.6 s on a busy machine.

`scenarios/restarts-two-silent.toml` left none of 3,000 undecided at n=10, after five restarts and 3,828 crashed writers. A reduced run with the group size left at nine left 28 of 200.

## Activation before the Commit

One of 50,000 seeds (3037963, at commit 6378bcb) gave a stale read. A wiped server was activated while the new version was still pending on it, so it excluded the older
write that it had lost. A read that had begun earlier had already excluded the new version, and returned neither. The ordinary catch-up had the same flaw,
because a Commit has no reply. Every activation now waits until the server reports the Commit, which costs a round trip for each copied record.
A Store that also commits would avoid that cost, and is not built.

## Full pending lists

| Option | Verdict |
|---|---|
| Evict | Loses acknowledged writes. |
| Reserve some entries for write-backs | The reserve can fill too. |
| Admit a version that b+1 members hold | Not enough: with every list full, no new write gets b+1. |
| Also admit it once q members have stored it or answered that they are full | Chosen. A writer that crashes or is cut off never gets that far. |

A list then has no hard limit, so a listing truncates it and marks the entry as excluding nothing. That replaced the agent's accounting of large pages.
After 160,000 crashed writes of one key on three of nine real servers, and a restart of all, every server became active and a put took 35 ms.
Abandoned versions with higher counters stayed pending.

## Liars as targets and as new members

A liar that claimed to lack only large values shrank every target's concurrency, because all shared one size estimate. Each target has its own now, and the shares
ignore b targets. In simulated time a refill takes 3.8 s with and without the liar. A further case was a liar that answers each poll with a large invalid map,
which the agent verifies while holding its only mutex. Such a server is now polled every 10 s.

`cluster apply` waited for a new member's own word. A plain timeout would also give up a correct member when no agent runs or its group lacks sources, and then delete
the departing copy. So after 30 s without progress the command runs the catch-up itself, and goes on only if the group supplied the data.
A slow liar can still prolong that attempt, but not without end. Two further cases turned up. At n=9, two staying liars blocked a change by claiming to be incomplete.
And the check of sources counted to x instead of x+1, so a change could itself take a group to a stall.

## The recover command

| Option | Verdict |
|---|---|
| Declare the survivors active, and let the agents copy | Fewer than x survivors still decide nothing, and a liar's word would count. |
| Take the highest version that decrypts | The flaw that `settle` had. |
| Let the administrator name a trusted server | Not built: one wrong name forges every record. |
| Take the highest version that b+1 hold | No forgery, but it silently drops an acknowledged write that one survivor holds. |
| The same, but leave the record undecided if anyone lists a higher version | Chosen. A liar can dispute every record, but is named on each line, and `--ignore` removes it. |

Absence needs b+1 survivors too, or two liars would turn a wiped group into a healthy, empty one. The departing and the joining member share one vote,
because each group may have b liars of its own; the design had not noticed that.

The design wanted every record with auxiliary registers rewritten after a recovery. Imports write conditionally, so that is nearly every record, and a register that
no survivor holds would still go unnoticed. Registers are recovered like records instead. One that is ahead of its record proves a lost write, and leaves the record undecided.

With six of ten disks wiped and 100,000 records of 2 KB in 16,384 partitions, the dry run took 15 s and the recovery 29 s and 60 MiB, once each on a busy machine.

## Changed fault tests

| Test | Change | Why |
|---|---|---|
| Simulator, progress checks | The stall exception, the safety-only seeds and the exemption of undecided records are gone. Liars keep lying, except before a membership change at n=5 and 7. `settle` and `recover` may run only if the injected faults exceed their limits. | The old checks passed seeds that never finished. |
| Simulator, progress timeout | Still 60 s and 120 s, but counted for each epoch, and without the duration of up to three commands | With liars that keep lying, each step may wait 30 s for its new member. |
| Simulator, membership | A lying server that refuses the map is dropped from the target. | `apply` rightly refuses to add a server that does not answer. |
| Simulator, checker | At `recover`, a write that no correct server holds is forgotten, and the history and two-winner checks skip its record. | No protocol can keep it. 40 writes in 40,000 seeds. |
| Simulator, draws | More groups of 4b+2, small limits on pending lists, forged counters 2^32 ahead, and commands during the faults | Coverage |
| `TestLostDisksLeaveARecordUndecidedUntilItIsSettled`, `TestUndecidedRecordBlocksOnlyItselfUntilSettled` | They expect the choice as a new write. The first now waits for all servers, not for any. | They tested the deleted behavior. |

All are in commit 4fba3ec, except the limits on pending lists (7b4faba).

The new `TestSettleCountsNoServerThatRestartedMeanwhile` failed once I had made it require that no server is active. `settle` had refused correctly, but an agent
then completed the choice by an ordinary read. The test now stops that agent, and its mutation still fails it.
