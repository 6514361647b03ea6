# Erasure

## The problem

In release 0.4.0, a deleted chart came back from import's ledger through `--take-source`, from the undo log, and from any backup. Its ciphertext stayed in a server's log until that had doubled.
Archives now also keep every earlier value, including those of import's own records, which hold resources of open conflicts and of replaced entries.

The alternatives below were judged from the design, and not built.

## The order of the steps

1. List the erasure in the administrator's log, and then in the cluster.
2. Supersede each source's unfinished command, and find the chart in the ledgers.
3. Write the keys that the archives must erase to the log. After the next step, a repetition could not find them.
4. Write the tombstones, the `Patient` first. Remove the steps from the undo logs, then the ledgers and bindings, then the chart's members.
5. Have the archives erase, and mark the erasure as finished.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does import know? | One record lists all erasures. A command reads it at its start, and again after it has marked its source as unfinished. So it sees the erasure, or the erasure sees it. | A mark in the binding: a restore of the ledger removes it, and a source that has never had the patient has none. The list is limited to one value of 4 MiB, compressed. |
| How are a patient's keys found? | A scan of all records | Only the 69 lists: clients also write keys such as `Patient/42/note`. Archives have the values behind tombstones, so those count too. |
| May `--key` erase one list? | No | The chart would show a known patient without allergies. An incomplete mark would make the list unreadable for good. |
| What does a repetition after `recover` delete? | Only a value whose version is below its logged tombstone | Every erased key: that loses what clients have written since. |
| How is an undo log rewritten? | The first part of a group gets all remaining steps, and readers ignore the bytes after them. So one write decides. | Deleting the logs ends the undo of every run at each erasure. Overwriting texts with zeros damages another patient's equal resource. |
| Does a restore need `admin.toml`? | Only if it writes import's own records, and a patient was erased after the backup | Always: a selection of lists needs only the cluster's list. |
| When do servers compact? | Each segment with a released value is due on one day in six, by the wall clock, at a phase that its number and the directory's ID give. | A sweep from the server's start never ends on a server that restarts often. A request from `erase` misses a server that is down, and makes a whole group compact at once. |

The schedule copies each live byte at most about 1.2 times in six days, which is computed and not measured. A segment without a released value is never copied.

## What failed

An import that paused just before it wrote a part of its undo log stored the erased entry after the erasure had finished. Its shard refused the part, but the record remained.
The erasure now writes an empty part with a higher run ID at the next index. `TestImportThatPausesDuringAnErasureWritesNoErasedList` pauses an import at each of its writes.

Imports at first dropped an erased chart from each shard that they wrote. After a killed erasure, its repetition would then have missed those shards in the archives. They now only ignore it.

## Not yet shown

No erasure has been timed on a large cluster. The compaction deadline is tested on the log alone, with a simulated clock, and the repetition after `recover` only on a cluster in memory.
No test searches the files of real servers and archives after an erasure.
