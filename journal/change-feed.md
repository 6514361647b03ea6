# The change feed

## The problem

An allergy that was recorded here never reached a hospital's own system, unless that polled every record.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does an archive store? | Blocks of up to 64 record IDs, in the order of their confirmation: 16 bytes for each write | The table of Commits has a key of 89 bytes for each write, and concurrent shards add keys behind a reader. |
| When does a write enter the log? | At its Commit, or 2.2 s after its Store if no Commit is confirmed | At the Store, a consumer could read the old value. By the Commit alone, a client that crashes after its acknowledgements could leave no entry. |
| What does the feed return? | Keys | Versions and values would need a read for each change even with a selection of patients, and the consumer must read the current value anyway. |
| What is a cursor? | One time, and a position for each archive | A time alone repeats the last seconds at each poll. Positions alone cannot say whether a lost archive has left a gap. |
| Which archives does a consumer read? | All | One for each range would halve the repetitions, but needs a rule for the switch. |
| An unreadable record | The cursor carries up to 64, and later calls try again. | A failed call lets one record block the feed. A gap makes each short outage a full copy. |
| An erased record, whose tombstone has no key | The list of erasures supplies the key. | Only a Go consumer could map a record ID to its key. |

The cursor's time advances only through periods that some archive covers for every selected range. A period without coverage becomes a gap once a covered one follows it, because an archive may still catch up.
While an archive has further pages, the time stops at the horizon of its last block, which is the time until which it had read the journals 2.2 s before it wrote that block.

## Checks

- `TestFeedReturnsEveryWriteOrNamesItsGap`: archives start, restart and lose their disks at random, and half of the Commits are lost.
- `TestConsumerOfTheFeedEndsEqualToTheCluster`: real processes with two liars, a lost archive, restarts, a membership change and the loss of eight journals.

## What remains

A consumer without a selection of patients reads every changed record of the cluster, which one process cannot do at the national target's 20,000 writes a second.
A selection has at most 1,000 charts. A hospital with more needs several cursors, each of which downloads all changed IDs (16 bytes each, from two archives). A selection that the archives store would remove both limits.

## A step of the clocks hid changes

An archive read its log from the later of the cursor's position and the cursor's time. If the servers' clocks were set back while few records changed, the next blocks got positions before that time, and the feed skipped them without a gap.
It did the same after the loss of an archive that had measured a step forward before the others.
Positions now follow every time that the archive has had, also across a restart, and a valid position counts alone. `TestFeedMissesNoWriteAfterAStepOfTheServersClocks` and `TestFeedMissesNoWriteOfAnArchiveThatIsBehindALostOne` fail on the earlier code.

## A host that lists too few archives got no gap

A period without coverage became a gap only once a covered one followed it. For a host that listed two of four archives, none ever did: its feed lacked 358 of 2,050 writes, and every page said `complete`.
Only `complete_until` showed it, which the command prints only with `--json`.
Each page now names the ranges that its archive follows. If no answering archive follows a selected range, the period is a gap once it is three minutes long.
A limit on the age alone would also give a gap to an hourly consumer that meets an archive's first seconds. An immediate gap would make each poll a full copy.
