# Terms and floors

**Problem.** Servers keep promises in memory, so a restarted one needs a floor before it may write again ([the rules](../docs/recovery.md#terms-and-floors)).
The model had one record and one sequential procedure. One server of 480 has about 340 partitions, which it shares with nearly every other server.

## Scheduling the requests

| Option | Result |
|---|---|
| One procedure for each partition | Rejected on paper: 6,800 Advance requests with an fsync each for one restart. |
| Rounds that send one step to all servers and wait | Rejected on paper: one partition without a quorum makes every step wait for a 3 s timeout, four times. |
| A table of reports, a pure plan for each partition, and one outstanding request for each server | Chosen. Interrupted advances and lagging members need no code of their own. |

In the simulator, with 480 servers at 240 sites, 16,384 partitions, a round trip of 30 ms and one agent that polls every second:

| Restarted servers | Until all have floors | Advance requests | SetFloor requests |
|---|---|---|---|
| 1 | 1.2 s | 956 | 1 |
| 160 | 1.2 s | 960 | 160 |
| 480 | 1.2 s | 960 | 480 |

So a restart costs each other server two writes of its manifest, and the floors are there before the catch-up's wait of 2.2 s ends.
On real processes (`scenarios/kill-all.toml` at 1,000 operations/s, nine servers on ten cores, alternated runs), all servers were ready 3.00, 3.02 and 3.04 s after their restart with ballots,
and 2.95, 2.97 and 3.13 s without. The same comparison with 480 processes overloaded those ten cores in both modes, and gave no figure.

Two of ten servers that always pretend to restart cause one advance a second, and take no part in writes. In `scenarios/edits-two-lying.toml`, three alternated runs of 10 s had a read p99 of
30.2 to 30.5 ms and a write p99 of 136 to 153 ms beside them. With honest servers these were 25.5 to 27.7 and 104 to 118 ms.

## Floors without a vote

A floor needs no vote if its term cannot have existed when the server's boot ID was read.

- **The activation.** Agents would set the first floors after a poll, of up to a second, and five more round trips. The command instead sets them before it signs the map.
  Letting each server give itself a floor on receiving the map is unsafe, because a restored disk may receive that map twice.
- **`recover` and `settle`.** The design set terms to the generation times 2^32 only in a recovery that may lose writes. But members can lose their terms and keep their records: a wiped server is caught up for reads by x sources, and needs q for a floor.
  `settle` also failed without a running agent. Both commands therefore sign a term epoch in a map that they sign anyway. It is apart from the generation, which would end every write in flight.
  The new term is sent only once q members have that map, because an agent with the earlier map could otherwise set a lower floor.

## Wrong guesses

- A new member's Advance replies looked harmless. With n=5, they let the old and the new group advance separately, so the member counts only after the fence.
- A report more than one above the vouched term looked like a certain lie. But after an old disk, a liar and a departure, the only member with the true term was needed as a source, and no floor was ever found (one seed of 21,000).
  The group now follows any higher report by one term a second, which a liar could cause anyway.
- `cluster apply` waited only for catch-ups. Successive steps could then replace every member that knew the terms.
- Batches that grew only below 0.4 s starved on a link of 1 Mbit/s, where summaries keep a queue of 1 s, and each poll requested all reports again. A server with 16,384 partitions still lacked floors after 120 simulated seconds. Batches now aim at 1.5 s, and polls wait for other work, which takes 45 s.
