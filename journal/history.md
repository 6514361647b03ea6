# History from journals in memory, and an archive that votes

## Problem

Release 0.4.0 could not say who changed an allergy, or what the list was before. A history must stay right beside lying servers, must not let a stolen workstation remove its traces, and must not slow the main job.

## Options

| | A record for each version | Versions kept by the servers | Journals and an archive |
|---|---|---|---|
| Cost | Doubling the writes of `peak.toml` cost 47 to 52% in an earlier trial. | Ten copies of every old value, which repair must copy and on whose expiry members must agree | One copy for each archive. Repair is unchanged. |
| A thief | Skips or overwrites the entry | Cannot remove it | Cannot remove it |

Only the third was built. [The manual](../docs/history.md) describes it.

## Corrections to the first design

- **The journal is in memory.** The plan was 2 GiB on disk, synced every second. That needs a stored format, and rules for full disks, old disks and erasure. It would only preserve entries whose values are gone after 5 s anyway.
  A restart now costs one member's journal for a moment, and a group tolerates three. A server without an archive records nothing.
- **Seven journals suffice, not q.** The plan called a period covered if q journals were complete, so one restart beside two silent liars made a gap. The bound is q-2b-1 missing journals.
- **A flag says "mine", not "copied".** The plan verified a writer by the absence of the write-back flag. That flag only opens a server's reserves. A client sets it on some of its own Stores and omits it on some copies,
  so a thief who named a clinician could have had that clinician's write-back verify the name. `IsOriginal` is set only by the code that encrypts, and its absence is the safe case.
- **Each version names its base.** A write can be acknowledged through a successor that built on it while only b+1 members held it, of which b may omit it. No count of journals shows that.
  The successor's envelope has the start of its base's digest, so the client names the hole. The same link proves that a version without a Commit took effect.
- **Only members vote.** The fault model bounds the liars of a group, and not those of the cluster.
- **Coverage uses only the archive's clock,** so a server's clock cannot move a gap.
- **The database has no write-ahead log,** because Pebble recycles those files, and they would keep erased values. A restart instead resumes 24 s before its last flush, which also repeats the votes that were only in memory.

## Reads and reverts

- **Reads share the journal, and name no version.** An archive votes on the pair of client and record, and lists it at most once while its votes last. So a watch or a hot record costs the index little.
- **Announcements are journaled instead of verifying a batch's authors.** That needs no change of the write protocol. A record for which the client has announced a change is a conflict for `revert`.
- **`revert` deletes only a conditional creation.** The first rule also deleted a record whose only listed version had counter 1. A blind write over an import from before the archive's start has that counter too.
- **A revert's actor names the restored version.** Otherwise a second run with an earlier `--since` called a record reverted although the restored value was the thief's.

Not built: a scan of the versions that precede an archive's first start, and a list of the reads that b or fewer servers report.

## What the first tester found

[A tester](independent-check-history.md) found these faults within minutes, and each is fixed.

- `revert` removed another client's patch, if that was the only one which the suspect had applied in its turn. I had read a single foreign author as a thief's false name.
- `revert --since` undid earlier edits after a restart of the archive, which had indexed the replayed journal under the time of the restart. Writes now have the servers' time, and one without a time is a conflict.
- An erasure spared a failed write, whose ETag was above the tombstone's. I had assumed that ETags order all versions, but they order only those that took effect. It now destroys every value but the tombstone's.
- `audit --since` omitted a read that repeated one from just before that time. The list now begins a minute earlier.
- After an outage, the archive confirmed versions faster than it fetched them, and dropped the values beyond its queue. It now pauses the journals instead.
- With `restore --part`, a second part began before the first had shared the list of erasures, and restored erased charts. It now waits for that.
- `erase --patient` skipped a list whose only write had failed, so the archive kept that value. It now writes a tombstone for every list of the chart.
- A restore after lost disks erased again what a client had written after an erasure, because the restored version was below the tombstone. It now keeps a value from a backup that followed the erasure.
- A history of 60 values of 1 MB timed out, because each page waited for the journals.

The test of a stolen workstation later failed once, because a blind write under `Patient/` was listed as a read only in some runs. Its Query counted if it asked for a value, which the client probably requests from only b+1 members, who can include the liars.
Counting no Query did not help, because such a write can also send a Prepare or a Fetch, and it let any client read unlisted. A reviewer had it reverted.
The test then accepted that row for its two blind writes, which [hid a bug](bugs/audit-lists-blind-writes-as-reads.md).

## The tester's leads

Each was real. A test of the archive beside ten real journals reproduces the first three.

| Lead | Cause | Fix | Rejected |
|---|---|---|---|
| Retention deleted the current value after `recover`. | An expired Commit deleted all lower versions, although the recovery had dropped it. | Each Commit has an epoch that preceded it. One from before the record's generation deletes nothing, unless a read shows that its version is still current. | A read at every expiry doubles the archive's requests. Comparing times misses a version that an old disk makes current again. |
| A cut-off archive stored a failed write after an erasure. | The erasure marked only the versions that the archive knew. | [Such a write needs a Commit](erasure.md#decisions). | |
| A killed archive lost values that it had served. | The database has no write-ahead log. | A query flushes it first, if the record has a new value. Concurrent queries share the flush. | A flush for every query makes a file for each. |
| An acknowledged write was `replaced`, and such entries had values. | A writer that learns its outcome from a successor sends its version again as replaced, even if that was stored and read. Without its Commit, that decided the effect. | A version that b+1 members have stored is never `replaced`. It is `uncertain` without a Commit or a successor. | |

The first fix showed a related fault. After a recovery, an erasure's tombstone hid the values of later writes with lower ETags. It now applies only within its generation, and each erased version has its own mark.

A second tester found that `revert` wrote a chart's records in any order, so that a known patient's allergies could read as empty. It now plans all records first, and writes them in the order of an erasure or a restore.

## Cost

The target is 5% of the CPU of `workstations`. Three runs on ten shared cores had shown 0.5, 5 and 8%, which was noise.
The following are alternated runs of 20 s on 32 idle cores, each with and without an archive, at 13,730 operations/s.

| | Added to all processes | Added to the agents (µs for each operation) | Added to the servers (µs) | Read p99 with an archive (ms) |
|---|---|---|---|---|
| Before | 5.6, 11.2, 10.1% | 65, 70, 66 | -5, 44, 41 | 4.7, 4.1, 4.3 |
| After | 2.1, 2.5, 2.1% | 30, 21, 26 | 7, 8, 7 | 3.7, 3.6, 3.4 |

The host was busy during the first run without an archive. The changes were not timed one by one. Their shares come from single profiles at 2,000 to 4,000 operations/s:

| Change | Share before | Share after |
|---|---|---|
| A value needs no lookup in the database, unless its record was erased or the archive has restarted. The memtables had also used up the whole block cache. | 22% of the agent | Not in the profile |
| The votes on reads have no pointers, and those on writes allocate less. | Tally 17%, collector 15% | 15% and 10%, of a smaller total |
| The database does not compress, has larger blocks, and compacts its first level less often. | Flushes and compactions 20% | 8% in a run of 40 s, which postpones some |
| A journal is a ring of chunks without pointers. | Appending 1.6% of a server, collector 2.8% | 1.1% and 1.4% |

The cost of a large archive is not measured. One run of 7 minutes, on three cores of an overloaded machine, failed 300,341 operations and is void. No control without an archive was run.
Flushes and compactions were 16% of its agent's profile, with an archive of 185 MB.

Not built: fetching values in batches. Single fetches are now about a third of the archive's time, but a batch returns only current values, so it would be a second path.
Pebble's separate files for values would save compactions, but they outlive the compaction of their keys, and so an erasure.

## Checks

`TestEveryAcknowledgedWriteIsConfirmedOrInAGap` runs the tally and the coverage under crashes, silences and restarts of the archive. Six rules were broken by hand, and a test failed for each.
The first model missed two of them, late reads and resuming at the latest checkpoint, because all acknowledgements of a write had the same time. It now spreads them over 2 s.
No test fails without the explicit compaction after an erasure, because Pebble's own compaction removes the values of so small a database too.

`TestOverflowOfTooManyJournalsIsAGapThatAnotherArchiveFills` overflows four real journals. One archive then names the gap, and a second one, which has missed three, has the write.

On real processes, two liars falsified their journals while two servers and an archive were killed and a server left the cluster. All 1,798 acknowledged writes had their verified writer, and 1,797 their value. There was no gap.

Pebble adds 11 MB to the 32 MB of the command. The time of its packages' initialization was within the noise of three runs. The Go library does not import it.
