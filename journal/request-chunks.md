# Request IDs: expiry by held serials, and chunks

## The problems

1. **A repeated request could apply twice** (s4core-2, s4raise-3, restart-step, s3write-3, listed-3). A table related its times to the members' uptimes through a
   [stamp](request-ages.md). A stamp claims that ten readings belong to one moment, and a suspended writer cannot know that. Three fixes narrowed the bug, and each added a field.
2. **Disk writes were quadratic in a record's write rate.** Every version stored [every ID of 15 minutes](retained-request-ids.md): 245 KB for a value of 100 bytes after 30,000 IDs.
   At 130,000 IDs the record refused further ones. The target is 1,000 a second, or 900,000 IDs, from workstations that have no cached table.

## Expiry

A report of the form "I have held this for 15 minutes" stays true however late it arrives. The question was what "this" names.

| What a member reports | Result |
|---|---|
| The ID of a request | The writer must find it, which can take a search of the chunks, and cannot order two reports. |
| A position | Refusals and restored requests keep the position, so they would never expire on a record whose value stays. Positions also fall after a recovery. |
| A ballot | One ballot can have several versions, between which its writer may be suspended. |
| A serial in the table | **Chosen.** The member reads one varint of each Store. The epoch in its high bits keeps it rising through a recovery. |

A member keeps one sample for each 15 s in which a record's table changed, for 15 minutes. Without a sample, it reports that its whole table is that old. So idle records take no memory.

**Before the upgrade is finished,** writers keep the first format, whose times serve as serials, and pass the stamp on as release 0.6.0 did.
A first plan dropped the stamp. A client of 0.7.0 would then have believed the differences between the times, and a step of the clocks would have expired requests.
What remains in that period: a client of 0.7.0 still has its bugs, and times can fall at `settle` or `recover`, because they have no epoch (repetition-during-upgrade).

**The price:** after a restart of nearly all members, or a restore, requests age from that moment. An equal FHIR create is refused for up to 15 more minutes.

## Where the IDs go

| Option | Bytes per write at 900,000 IDs | Result |
|---|---|---|
| A Merkle tree of IDs, with its root in the version, and proofs from servers | About 1 KB of proof for each ID | Not built. Storage, compaction, catch-up and evacuation each need a new kind of data. A member that has missed one version cannot apply the next, and at 30 versions a second never catches up. |
| Servers store deltas of one large table | The delta | Not built, for the same reason. Catch-up would copy 10 MB, and be behind again at once. |
| One record for each ID | A second write for each request | Not built. It leaves 900,000 records, and nothing deletes records. |
| Hash buckets as records, which the writer reads itself | Three more reads of 4 KB | Not built. They are sequential, so a turn takes 90 ms longer. |
| Sorted runs as records, with merges | 60, with bursts of 7 MB | Not built. A workstation would merge within its turn. |
| **Immutable chunks as records, in hash chains, searched by the members** | 11 to 35 | **Chosen.** |

Two observations made the chosen design small.

- **A vote replaces a proof.** One of b+1 agreeing members is correct, and it has verified the chunks against the digests in the version. A member needs only a cache, of 8 bytes for each ID.
- **A chunk can use its record's ballot.** Terms and floors belong to the partition, so the chunk needs no Prepare, and a delayed writer cannot overwrite a reused address.

**A search in every turn was too slow.** The first version asked the members after the Prepare: once for the writer's ID, and once for its batch.
Now the Prepare names the IDs, and each member returns the serial of a committed table that lacks them. That covers all chunks up to that serial, and an announcement passes it on.
The last eight versions' requests stay in the table, so that no chunk overtakes a waiting call. Searches remain for repetitions and long waits.

**A wrong guess: "a higher ballot reuses an address only if its base excludes the old chunk, so that chunk is dead".** The first version stored a chunk directly before the version that named it.
But a later ballot can adopt a version that an earlier one has excluded. Its chunk was then gone, and every request with an ID had an unknown outcome for 15 minutes.
2,500 seeds of the simulator and the first model missed this, because two writers with one base mostly wrote the same bytes. A review found it, and the model showed it once it kept several unchosen versions (seed 75).
A table now seals a chunk first, and only a writer that knows that version to be chosen stores it. Without that last condition, none of 1,500 seeds fails, so `TestChunkIsStoredOnlyOnceItsVersionIsChosen` guards it.

**A chain for the whole record was too fragile.** A writer stops at q acknowledgements, so at 1% loss about 7% of the members miss a chunk of seven datagrams, by calculation.
Chains of at most 32,768 IDs are voted on separately, a member names the chunk that it lacks, and the writer sends it.

Abbreviated tables and the clients' cache of tables are deleted. A client of 0.7.0 that omits groups is told to send the whole table.

## Measurements

`BenchmarkHotRecordModel/hottest-patches` simulates 1,000 patches a second with IDs, from 1,000 workstations at 2 to 30 ms, beside two forgers. Two seeds of 4 s each:

| Design | p50 (ms) | p99 (ms) |
|---|---|---|
| Every ID in the table, which ends after 130 s | 132 | 176 |
| Chunks, with searches in every turn | 163 | 240 |
| The Prepare proves the absence | 135 | 199 |
| Sealed chunks, beside the later changes of the queue | 132 | 195 |

The rest is the Store of a chunk, which takes a round trip of about one turn in twenty. With patches of 1 KB, the p99 is 360 ms, and 348 ms without chunks.

On real processes, a PUT of 100 bytes made a server write 1,443 bytes on a new record, and 1,565 after 31,535 IDs. Release 0.7.0 wrote 245 KB. The figure varies with the table, which has up to 132 entries, or 4 KB.

One run had 1,030 PUTs of 100 bytes a second with IDs, on one record, for 20 minutes. Ten servers without liars, and one client with 250 callers, shared four cores with other tests.
No write failed. A batch shares its table, and batches grew whenever the cores were busier, so the bytes vary:

| Minute | Writes so far | A server's bytes for each write | Its CPU time for each (µs) | Its memory (MiB) |
|---|---|---|---|---|
| 2 | 123,000 | 351 | 116 | 102 |
| 5 | 309,000 | 406 | 125 | 142 |
| 10 | 620,000 | 367 | 123 | 147 |
| 15 | 930,000 | 252 | 115 | 150 |
| 20 | 1,239,000 | 363 | 124 | 152 |

The growth of the memory in the first minutes was not profiled. A single PUT then wrote 2,875 bytes, and the record had 2,652 chunks.
A copy of the first request returned its first ETag in each minute up to 906 s, and applied again at 967 s.

`TestNoCopyAppliesTwiceWithinTheRetention` runs the proposer, the members' samples and their chunk indexes over an ideal register, with 150 events in each seed. 200,000 new seeds passed, from 1,000,000 on. They stored 4.4 million chunks, and 1.6 million copies applied again after their 15 minutes.
Each of five flaws fails 18 to 30 of 30 seeds. The simulator with `--small-tables` covers chunks under the real protocol, but its seeds end before a request can expire.

## Independent test

A model-run tester appended unique elements with request IDs to one record through three gateways, repeated old and recent requests, and checked the final list, the ETags and the order.
Four runs had 118,000 requests beside liars, kills, pauses, empty, old and corrupt disks, key rotations and replaced servers. Others crossed an upgrade from 0.7.0, recoveries, `settle`, restores and the expiry of chunks.
No request applied twice, and none was lost or falsely refused. No run had packet loss or network delay.
The test found [a loss in `settle`](bugs/settle-takes-a-record-for-a-chunks-neighbor.md), [refusals after a recovery](bugs/lost-chunks-refuse-new-requests.md), and that a restored ID hid its result in an earlier chunk, which is fixed.

## What remains

- The Store of a chunk could leave the turn, if members reported that they have it.
- Nothing deletes the chunks of a record that has become idle. A chain ends when its first chunk expires, and takes the lowest free slot, so they are bounded by the record's busiest 30 minutes.
- Anchored entries stay in the table, up to 1,024, or about 20 KB.
- A backup has the wildcard instead of more than 130,000 IDs of one record.
