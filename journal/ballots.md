# Paxos on the record itself

## The problem

Up to 0.4.0, a conditional write ran Paxos on auxiliary registers, and blind writes took no part. That had three costs.

- An edit took six round trips, sent its value twice, and created up to eight more registers. With a request ID it could take 16 round trips.
- Blind and conditional writes did not fence each other. A `Put` that had timed out could arrive late and erase later edits (KB7).
- A request ID lived in the logs of the auxiliary registers, which a blind write bypassed and a PATCH did not consult.

## The options

Both designs were prototyped on commit 26edd99.

**A: pipeline the existing steps.** Each Store of an auxiliary register also probes the other one, so a `PutIf` takes three round trips and an `Update` four.
To fix KB7, a record's first edit seals it, and all later writes take slots in one permanent chain. Request IDs stay in the accepted register's log.
The code is in `pipelined-writes/`: `pipelined-writes.patch` adds 536 lines, and `seal.patch` has the seal.

**B: run Paxos on the record.** Servers keep a promise for each record, a version has a ballot, and a request table travels with the value.
`docs/protocol.md` and `docs/conditional-writes.md` specify it. Its prototype added 926 lines, and had no queue and no floors.

These are the prototypes' figures, in ms: ten real servers on a shared machine, round trips of 2 to 30 ms, and medians of three alternated runs. Two servers are faulty in `edits`.

| | 0.4.0 | A | B |
|---|---|---|---|
| `edits`: write p50 | 150 | 89 | 57 |
| `edits`: write p99, with its range | 247 (246 to 248) | 210 (201 to 230) | 93 (92 to 107) |
| `edits`: server CPU for each operation | 2.37 | 2.38 | 1.56 |
| `hot-edits`: read p99; edits completed | 55; 60 | Not run | 59; 129 |
| `hot-mixed`: read p99 | 44 | 44 | 79 to 278, and 638 to 2,057 in another series |
| `hot-mixed`: `Put` p99 | 60 | 60 | 288 |

A left hot records alone, but gained little at the p99, because beside two faulty servers it needs all eight correct ones in one acknowledgement window. It saved no CPU.
With the seal it would have been nearly as much work as B, and would have kept the auxiliary registers.

B made the reads of a hot record with mixed writes 2 to 40 times slower. An abstract model found the cause: a third of the contended Stores were refused by members that had promised another writer,
and readers could neither exclude nor write back such a version. Three groups of rules removed that in the model:

- **B2.** Plain writes share a ballot only until the record has a request table.
- **Q.** A writer sends its Store only after q members have promised, and a turn in the queue lasts at least a round trip.
- **F.** A write-back also gets new pages and further follow-ups.

The model's median and p99 in ms, with n=10, round trips of 2 to 30 ms, eight seeds and no CPU cost:

| Operation | Two members | B | B2 | B2+Q+F |
|---|---|---|---|---|
| Read of a hot record | Silent | 52; 1,118 | 20; 353 | 20; 30 |
| | Lying | 40; 232 | 16; 135 | 14; 42 |
| Plain write of a hot record | Silent | 61; 1,541 | 179; 1,022 | 127; 229 |
| 200 plain writers of an edited record | Silent | 61; 61 | 343; 4,895 | 166; 231 |
| 200 plain writers of a record that was never edited | Silent | 61; 61 | 61; 61 | 61; 61 |

B+Q+F, without B2, read the hot record in 30; 240 beside silent members. We chose B2+Q+F. Its price is the fourth row: concurrent plain writes of an edited record take turns.

## Flaws found before the implementation

Each of three independent readings of the design found a safety flaw. These rules came from them and from the model, and each now has a mutation or a test.

- A reply to a Prepare must list the versions that await fsync. Checking the promise again after the fsync is not enough.
- A refused Store must leave nothing that a Fetch reports.
- A crash can revive a removed version, which an earlier Prepare has excluded.
- A version that a Fetch shows to be stable still needs b+1 vouchers. Without that, the model returned a forged value.
- Term and round need separate votes, because the (b+1)th highest ballot can be a liar's.

## Flaws found during the implementation

The model had no paging, inspections or epochs. The first five flaws were found by reading, and the last two by the simulator.

1. **Further pages hid unsynced versions.** The design let any later page of a member that had promised exclude versions. A Read omits the versions that await fsync, so the second page could exclude one that the member then acknowledged.
   Every page of a Prepare now comes from a Prepare with a cursor.
2. **A commit in another ballot hid an inspection.** A member that had committed a higher version was exempt from the rule of acknowledgement windows. With ballots, that higher version may have excluded this one, with the vote of a member that had lost its disk after acknowledging it.
   The exemption now needs a commit in the same ballot.
3. **Two results of one `Update` could be open at once.** A refused proposal is excluded from being chosen, but a later ballot may still adopt it. The design evaluated the request again at once, so an earlier callback's result could be the one that was stored.
   A call now has one open proposal. It repeats that on the same base, and otherwise closes it with an empty ballot first. For a similar reason the callback gets only a stable base.
4. **An evicted refusal left no trace.** A refused patch keeps the ETag, so its entry can be at its anchor, and "horizon above the anchor" missed its eviction. A stale announcement could then apply a patch whose caller had been told that it was refused.
   The table has a second horizon for refusals.
5. **A repeated request got a false conflict after a restore.** The design returned an unknown outcome only for an expected ETag at or above the current position, which later edits pass. In a record with a generation and a horizon, the ETag must now be in the table.
6. **Divergent rounds never converged.** Each member promises its own next round, so one that has missed a Prepare stays behind by a constant. The design's remedy was the next attempt's minimum, but other writers outdate that during the backoff.
   With exactly q members answering, no ballot ever got x equal promises: 16 of 2,000 seeds without server faults stalled. A Prepare now asks again at once, with a minimum 64 rounds ahead. After that change, 2 of 5,000 stalled.
7. **A Store waited for good.** Those two seeds had q holders and one correct refusal. One holder was a liar whose acknowledgement never counted in any window. A round now gives up after a timeout that doubles with each attempt, whenever some member has refused.

Fault tests on real processes found two more in these rules.

8. **A failed `Put` replaced a later one.** The later `Put` selected the failed one's counter, a reader completed the failed one, and the later one counted as replaced. That is linearizable, but in a shared ballot the later time wins.
   A replacement with the target counter must now have a time within the call.
9. **Nearly full disks blocked reads.** A refused edit had raised the promises, so a partial version needed an empty ballot, which obeyed the limit for new values. A reader's empty ballot now uses the reserve for write-backs.

## Other decisions

**Readers share a nonce.** In the model a blocked reader took a ticket in the writers' queue, and ran an ordinary exclusive ballot. With 2,000 reads a second, readers without tickets would preempt each other for good.
The product instead derives the nonce from the blocking version, and the ballot may repeat only that version. All blocked readers then promise and store the same thing, and a read needs no ticket.
The model's second trigger, an empty ballot after four attempts without a refusal, is dropped. Such a read has no vouched fresh version, which paging and Fetch supply.

**A write-back is a Store and a Read.** The model's Store returned a page. Sending an ordinary Read beside it needs no new reply format, and its page may also exclude versions.

**Reads do not carry large tables.** A table of 1,024 entries has 10 to 19 KB. A read gets a table of up to 256 bytes with each value, and fetches a larger one only for a write-back.

**A replaced write still sends its value.** Promise 1 says that a write quorum has stored a write before it is acknowledged. In 0.4.0 a server that had committed a higher version acknowledged a Store without keeping it.
A replaced write now gets the same treatment in one more round, so the promise keeps its meaning.

**Shared ballots obey rule Q too.** The design let a plain write proceed on x equal promises. One member above that ballot and b silent ones would then block reads until an empty ballot. A Query now goes to all members, and needs q that admit the ballot.

## Reads beside a continuous editor

The first implementation read `hot-edits` with a p99 of 62.4 ms against 54.6 ms for 0.4.0, on an otherwise idle 32-core machine. Twice as many edits complete, so more reads overlap one.
We expected refused write-backs to be the cause. Traces of the slow reads showed none. Most had all eight correct members as holders, but an inspection that the client had not yet heard of disqualified some.
Such a read waited 10 ms for follow-ups that could not help, and then for a second round.

- **Early renewal.** A read that knows this starts its second round at once.
- **Follow-ups of Commits.** A server also sends a follow-up when it commits a version of an exclusive ballot, so b+1 near members end the read.

Three alternated runs on ten reserved cores of a busy machine, with ten servers and round trips of 2 to 30 ms:

| | Read p50 in ms | Read p99 in ms |
|---|---|---|
| 0.4.0 | 22.0; 19.7; 19.7 | 62.8; 58.7; 58.2 |
| Early renewal | 23.8; 23.6; 23.4 | 57.0; 57.7; 57.7 |
| Follow-ups of Commits | 21.8; 21.4; 21.6 | 58.3; 59.2; 58.9 |
| Both | 21.8; 22.6; 21.5 | 55.0; 60.3; 52.2 |

The load generator's p99 lag was 13 ms in the first run of 0.4.0, 5 ms in the second run with both changes, and at most 2.6 ms otherwise. We kept both.

We also tried to learn the members' inspections from replies that arrive after a read has ended. In three alternated runs of `hot-mixed-edited` on five cores, the read p99 was 59.3, 44.6 and 51.7 ms for 0.4.0,
42.5, 49.9 and 48.8 ms without that change, and 46.0, 45.4 and 43.8 ms with it. The load generator's p99 lag was 1 to 10 ms. The share of reads with a second round did not fall (3.7 to 4.6% against 4.3 to 5.1%), so we dropped the change.

In `hot-mixed`, whose record usually has no request table, the slow reads return versions of shared ballots, to which neither change applies. About three quarters of the reads above 42 ms needed a new acknowledgement window.
Early renewal for shared ballots gave a read p99 of 49.8, 58.4 and 58.1 ms, against 58.1, 54.9 and 63.6 ms without it and 52.7, 66.6 and 48.3 ms for 0.4.0. On five cores of a busy machine that is within the noise, so it is not included.
