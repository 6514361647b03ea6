# Updates of one record starve under packet loss

- **ID:** 0.6 listed-18. **Status:** fixed. [s2core-1 and lossy-editors](editors-time-out-beside-silent-servers.md) and [s2core-5](editors-starve-beside-far-servers.md) have the further causes. **Found by:** a model-run tester of ballots.
- **Symptom:** With a dozen editors of one record, packet loss and two silent or stale liars, some calls miss a deadline of 5 s.
- **Cause:** Each edit adds 19 bytes to the request table, which every Prepare and Store carries. From about 220 entries on, a message has over 5 KiB, and most rounds lose a part of one.
  In one simulated run at 3% loss, the record's rate fell from 21 to 3 edits a second. Twelve callers then wait 4 s on average, in a fair queue.
- **Fix:** A client [removes the entries of its finished calls](../../docs/conditional-writes.md#finished-requests), if nobody else knows their IDs.
- **Test:** `TestNoUpdateStarvesBesidePacketLossAndLiars` in internal/harness/simulation, and `TestOnlyEntriesThatNoCallSeeksAreRemovedEarly` in internal/protocol/proposer.
- **Cost:** A client remembers up to 8,192 IDs. After a recovery, more requests with an ID and an old ETag get an unknown outcome instead of a conflict, because no entry has that ETag.

Each row is two simulated runs of 80 s, with twelve callers on three hosts.

| Liars | Loss | Edits a second, before and after | Calls of over 5 s, before and after |
|---|---|---|---|
| None | 1% | 12.8, 38.4 | 1, 0 |
| None | 3% | 5.1, 33.4 | 126, 0 |
| Silent | 1% | 6.0, 24.5 | 45, 0 |
| Silent | 3% | 3.9, 15.6 | 142, 0 |

The first three figures after the fix also had the last of the failed attempts below. With silent liars, the slowest call took 4.9 s at 5% loss; at 6%, with that attempt, 86 took over 5 s.

**Failed attempts.** The first guess was the demotion of tickets, which flaps when all writers lose packets. Without any demotion, 154 calls were still late in the last row.
Limiting a demotion to 1 or 2 s, requiring two slow answers, and renewing a turn for 2 s did no better. Letting each timely poll excuse a slow one gained little, and raised the p95 of `TestLossyWriterDelaysOthersBriefly` above its limit.

**What remains.** Entries with a caller's ID or a tag, which all HTTP writes have, must stay. So must those of processes that write only once. Such a record is slower, and a message could omit the entries that its receiver has.
