# Catch-up: structure and source rules

## Problem

Every start of a server needs an agent, so the agent decides the recovery time. It is also the part of the
protocol that had never been model-checked. It had to run unchanged in the simulator, activate a whole cluster of 1,000 servers
at once, and stay independent of servers that are silent, slow or list records without end.

## How the logic is written

| Option | Verdict |
|---|---|
| A state machine, like the register's | Rejected before it was written: fence, wait, summaries, pages, reads and activation nest four deep, for many targets at once. |
| Goroutines and channels | Not deterministic. |
| Sequential code over an `Environment` with cooperative tasks | Chosen. The simulator runs tasks as coroutines. The daemon runs them as goroutines under one mutex, so both have the same interleaving points. |

The mutex limits the agent's own logic to one core. Register reads, TLS and socket writes run outside it.

## By target or by partition

Catching up each target by itself isolates a Byzantine target, but the summaries become quadratic: at 1,000 servers a
target's 147 partitions involve about 700 other servers, so a whole restart would need 700,000 Summarize requests (computed, not run).
One pass over all partitions needs 1,000, but one slow target would hold up the others. The agent does both: each target has its own tasks and an
equal share of the concurrency limits, and targets that become ready within 50 ms share one round of summaries.

## Three changes to the rules

**Covering instead of equality.** The first design skipped a record only if the target's state equals that of x sources. The proof needs less:
the target holds, or has committed past, every version of each source. A server that holds a crashed writer's version then needs no read,
and an export is the same comparison with an empty target.

**No idle second.** Recovering sources count once the active ones have had a second. If all n members have answered,
that second can add no reply, so the agent skips it. That is 1 s of the 5 s for a whole cluster. At first it did so only while fewer than x were active.
But two forgers always claim to be active, so once three correct servers were, the other four had "enough" active sources, no equal summaries, and read every record.
In `scenarios/kill-all-lying.toml` with 5,000 keys, on a loaded machine, dropping that condition took the median recovery from 6.0 s to 4.0 s and the agent from 0.39 to 0.05 cores.

**A vouched version survives the read.** With recovering sources, a version that b+1 members report is never excluded. The read enforces that on its own replies, but
may miss members that the listings heard. The agent now also stores each version that the listings vouch for on the target, without a Commit.
Refusing to activate instead would let b liars and one crashed writer keep a record undecided for good.
`TestRecoveringSourcesNeverExcludeAVersionThatListingsVouchFor` fails without this.

## Lying listings

A page ends at the furthest record that x sources have reached, but a liar can be among the first x replies.

- It lists records that do not exist. Each would cost a read. The scan waits for further replies while a record is neither confirmed nor missed by b+1.
- It ends its page early. The first version accepted any page with one real record, so a liar could force one round per record. Now the scan
  goes on at once only if b+1 listings end within the page.
- It sends 8 MiB frames. The agent retains at most two large pages of one server.

## Time to activate

One server with 300,000 records, at 33,000 operations/s, took 4.3, 4.9 and 5.5 s against a target of 5 s. The logs split that into about 1.1 s to open the storage,
0.4 s to reconnect, the wait of 2.2 s, and the rest for the records written meanwhile. That rest was bound by latency, not CPU: a listing, a read and an fsync in sequence, for 128 partitions at a time.

| Change, cumulative | Time after the wait, three alternated runs |
|---|---|
| Before | 1.0, 1.0, 1.0 s |
| 512 partitions at a time, with pages of 256 records instead of 1,024 for the same memory | 0.8, 0.8, 0.8 s |
| Copy during the wait | 0.4, 0.6, 0.8 s |

These runs had 3,000 writes/s and 13,500 reads/s, on a machine with other load. The times come from the agent's log, in steps of its 0.2 s poll.
With both changes, the full scenario took 4.3, 4.4 and 4.4 s on that loaded machine.

With 300 values of 4 MiB, 64 MiB in flight overflowed the target's connection queue and ended three passes early. At 24 MiB no pass failed, and the wiped
server was active in 8.0 s instead of 10.2 s (one run each). The agent still peaks near 720 MiB with such values.

## Polling

The first agent polled each server on its own jittered timer, 1,000 polls a second in all. At 240 servers it used 18.1 s of CPU in 30 idle seconds, and the profile showed thread wake-ups
and one write per request. Polls now share 200 ms ticks, and active servers of a large cluster are polled once a second: 1.75 s. The two changes were measured together;
the rate accounts for a factor of about four. Both runs were on a machine with other load.

## What the simulator found

Its first 10,000 seeds found no safety violation, a division by zero at shutdown, and a permanent outage after a
membership change ([membership](membership.md)).

## Not done

A server that pretends to have lost its disk again and again is refilled again and again. It delays no other target ([at first it did](recovery-from-survivors.md#liars-as-targets-and-as-new-members)) and the pause between passes grows to 10 s,
but the copying is load on its groups. `maskstore_repair_copied_records_total` shows it.
