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
What remains in that period: a client of 0.7.0 still has its bugs, and times can fall at `settle` or `recover`, because they have no epoch.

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

Only the holder of a turn searches, for its whole batch. Tickets and announcements are unchanged.

**A chain for the whole record was too fragile.** A writer stops at q acknowledgements, so at 1% loss about 7% of the members miss a chunk of seven datagrams, by calculation.
Chains of at most 32,768 IDs are voted on separately, a member names the chunk that it lacks, and the writer sends it.

Abbreviated tables and the clients' cache of tables are deleted. A client of 0.7.0 that omits groups is told to send the whole table.

## What remains

- Nothing deletes the chunks of a record that has become idle. A chain ends when its first chunk expires, and takes the lowest free slot, so they are bounded by the record's busiest 30 minutes.
- Anchored entries stay in the table, up to 1,024, or about 20 KB.
- A backup has the wildcard instead of more than 130,000 IDs of one record.
