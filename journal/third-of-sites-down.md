# A third of the sites down

## Problem

The national target keeps 99.9% of the reads of records that have x correct members, while a third of the sites are down, one lies and one is wiped.
The harness could neither call a gateway nor tell which operations had a quorum. It now does both, in one checked history. [Scale](../docs/scale.md#a-third-of-the-sites-down) has the figures.

The first run had Zipf keys, and 1.8% of those reads failed. Writes of the second and the twentieth most used key had been in their Store round when their groups fell below q members.
In later runs the report attributed every failed read to such a write.

## Why the reads cannot succeed

Seven members are left, and all hold version v as pending.

- The read cannot return the earlier version. The three silent members may have acknowledged v, and the writer may have returned.
- It cannot return v. Two of the seven may be liars, who later join the three in excluding v. That makes x, and a later read then returns the earlier version, against promise 4.

Thresholds with q + x = n + b + 1 always leave that case. A further phase of the write only moves it to that phase.
The window is about one round trip: two to five records were hit at 110 writes a second. So the expected share of blocked reads is the sum, over the records, of the share of reads times the chance of a write in that window.
With uniform keys that is negligible. **With hot records no run can promise 99.9%:** one record that has 1% of the reads and is edited constantly misses it in a large share of the outages.

## Options

| Option | Verdict |
|---|---|
| **Name regions and owners in the inventory** | Chosen, where the sites that fail together are known. No group then falls below q. |
| A read that may return the pending version, and says so | Not built. It keeps promises 2 and 3, but the value may later vanish. It is the cheapest way to show a clinician something, and needs the user's decision. |
| The writer withdraws its version from x members | Not built. A reader may already have returned v on q holders, so reads would always have to wait for a Commit. That costs every read of a hot record. |

A liar can also cause the case. In a group with seven correct members, it promises a ballot and then ignores the Store. None of the runs used such a liar.

## Wrong guesses

- KB35 did not matter. Restarted workstations keep their cookies.
- A few edits seemed to fail after all servers were active. Each had waited nine seconds in its read, with which it shares one timeout. The report now dates a failed edit from that read.
- The harness restarts a client only after its operations have ended. The busy client's waiting reads therefore extend the recovery by about 2 s.
