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
| How are a patient's keys found? | A scan of all records, and of one value of each record in each archive | Only the 69 lists: clients also write keys such as `Patient/42/note`. Only the servers: an archive keeps failed and lost writes of keys that no server lists. |
| Which of import's own records lose their earlier values? | All, at every erasure of a patient | Only those whose current value mentions the chart: that missed the binding of an undone import. Decoding every archived version needs a rule for each type of record, and the next type would be missed again. |
| What keeps a late journal entry from storing an erased value? | A version that may have been sent before the archive's latest erasure is stored only with its Commit. It then took effect, so the servers list its key, and its ETag is below the tombstone. | Refusing an erasure until the archive is current: three unread journals are tolerated, and can confirm a failed write later. Requiring all journals lets one liar block every erasure. Comparing the writer's clock trusts that clock. |
| What does a new archive do with a journal's earlier entries? | It skips them. | Counting them: it knows no earlier erasure, and a lying or cut-off server still has the value. |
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

## Checks

| Test on a running cluster | What it shows |
|---|---|
| `TestErasureCoversWhatOnlyTheArchivesHave` | The erasure finds a write that a recovery has lost, and the ledger records of an undone import. |
| `TestNoFileHasAnErasedValueAfterCompaction` | Before the erasure, the files of six servers and two archives each have every ciphertext. Afterwards no file of the cluster has an erased one, and each still has all others. Four servers are killed in between. The servers run inside the test, so that their wall clock can advance by days. |
| `TestErasureThatIsKilledAtAnyWriteCanBeRepeated` | The command is killed at each of its writes, for another patient each time. After the repetition, the records and the archives' files have none of the replaced values. |

With 10,000 imported patients, three erasures took 16, 10 and 13 s, and an export 5 s, with the whole cluster on three shared cores.
Two had taken 26 and 22 s while each batch of import's records waited for the journals. An archive now waits only if it lacks the Commit of the version to keep.
No erasure has been timed on a larger cluster. It rewrites each file of an archive at most about once, and with many import records that is most of them.
The length of the compaction deadline is tested on the log alone, and the repetition after `recover` only on a cluster in memory.
