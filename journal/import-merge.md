# Imports that merge by resource

This replaces the scheme in import-precedence.md. import-fails-closed.md replaces its order of exports, and its handling of blind writes and of lists that no export mentions.

## Problem

Release 0.1.0 imported whole lists below every edit, and each of these gave a wrong chart with exit code 0: a second
hospital's allergy or an incremental export (skipped), a newer export (ignored), a resource that moved to another patient
(on both), two hospitals' `Patient/1001` (one person), a prescription that references its drug (stored without it).
Valid R4 input blocked the whole import. `restore --overwrite` could not be previewed or limited, and froze later imports.

A merge needs the version of each resource that was last merged, its base. Without it, "the clinician deleted this"
and "this is new" look the same.

## Where the bases live

| Option | Verdict |
|---|---|
| In the Bundle, as extensions | A program that drops unknown fields, or a Delete, erases them. Rejected. |
| In the envelope | A blind write does not read, so it erases them. Nothing lists the patients that `--complete` must visit, and a client certificate cannot list records. Rejected. |
| In one more record per list | Survives everything, but three conditional writes per list, and still no index. Rejected. |
| In 4,096 ledger records per source, by hash of the list's key, plus a 16-byte mark per source in the envelope | One write per list and two per shard: 0.8% more writes for a million lists. The shards are also the index. Chosen. |

Each import reads its source's whole ledger and sorts it together with the export by resource name. That finds moves in an
incremental export. A second index by name would avoid the scan, but would be one more thing to keep consistent.

## What is atomic

Only one record. So a batch stores intents in its shard, writes the lists with the intent's ID as their mark, and then commits the shard.
Clients' conditional writes copy the mark. The next import finds one of these:

| The record has | The interrupted write |
|---|---|
| The intent's mark | Happened |
| An earlier mark, or none and no higher counter | Did not happen. Another proposer could still complete it, so the next import always rewrites the record. |
| No mark and a higher counter: a blind write | Did not happen, if the accepted register never reached the intent's slot. Happened, if the list has a resource that only this intent wrote. Otherwise unknown, and reported as a conflict. |

The log of winners could decide more of the last case, but each attempt would then need its own intent. Not built.

A restore moves a record back while its ledger stays, and a backup reads the two at different times. Both would make missing
resources look like a clinician's deletions. So a ledger row keeps its last eight bases with their write IDs, and the
record's mark selects among them. A restored value without a mark gets the backup's time instead; this is the one use of two hosts' clocks.

Two imports of one source cannot both plan from the ledger. A lock would outlive a killed import, so the later import
supersedes the earlier, which checks its run ID between each intent and its writes.

## Order of exports

The sample exports have no `meta.lastUpdated`. Options for such files:

| Option | Verdict |
|---|---|
| The importer's clock | Tuesday's import of Sunday's export would outrank Monday's export with a stated time. Rejected. |
| The files' modification time | Copying reorders it, and then a newer export is silently skipped. Rejected as an order, kept as a warning sign. |
| One step after everything known of the source, unless `--exported-at` says otherwise | Chosen |

My first plan skipped a repeated older file silently. But "import A and B, import A with `--complete` by mistake, import A and B
again" is the same sequence, and would have left allergies missing. Hence three results: newer, older, and unordered, which is a conflict.

## Further cases of the same kinds

- R4's compartment includes the asserter of an allergy. Followed literally, it puts a child's allergy on the parent's list. Only the subject counts.
- `--complete` with one type's file would have removed every other type. It covers only the types in the files.
- A mapped resource kept the source's patient ID in its references, where it names someone else. They are rewritten.
- Two hospitals under one source name are caught if their base URLs differ.
- After an upgrade, a second hospital can be the first named source. A sample of its Patient resources is compared with the stored ones.
- An incremental export references Medications from earlier exports, so each is also stored in a record of its own.
- A mistyped year in `meta.lastUpdated` would have frozen a resource silently.
- A deletion can be imported before its resource.

## What the property tests found

One test imports four exports in a random order. The other kills two sources' imports at random writes, completes some
of the killed writes later, and has a clinician edit between writes.

- A deletion imported before an older export of its resource was undone. A deletion now holds from the newest `meta.lastUpdated` of its export.
- A list that a clinician had created and emptied was taken for an emptied list of release 0.1.0. Conditional writes now inherit a marker from that release's values.
- With equal IDs in two sources, and `fullUrl` and `meta` dropped, an entry was attributed to the wrong source.

## Speed

A new list costs three reads and four writes of registers, and its value is stored twice on each server: about 45 KB of log for a
2.2 KB list on nine servers. Parsing, sorting and merging are about 15% of the client's CPU time; the rest is the protocol.

I imported 150,000 new lists into nine local servers, once or twice per setting. Other work kept the 32 cores at the load averages shown, so these timings are noisy.

| Coordinators | Records in flight | Records/s | Client CPU, s | Server CPU, s | Load average |
|---|---|---|---|---|---|
| 1 | 512 | 3,415; 2,576 | 254; 217 | 305; 256 | 25; 102 |
| 1 | 1,536 | 2,744 | 257 | 283 | 38 |
| 3 | 512 | 4,368 | 200 | 218 | 39 |
| 3 | 1,536 (chosen) | 5,189 | 239 | 192 | 32 |
| 4 | 2,048 | 3,918 | 263 | 210 | 47 |
| 8 | 2,048 | 2,947 | 244 | 192 | 96 |

More records in flight gain nothing by themselves, because a coordinator runs 512 operations. Peak memory was 316 to 331 MiB in every run.
import-speed.md has later measurements, which changed these settings.

Adding one resource to each of 60 lists of 3 MB took 830 to 1,230 MiB, until reads were limited by a moving average of their size: 326 MiB.
A dry run with a map of a million patients took 70 CPU-seconds and 460 to 480 MiB with a Go map of strings, and 29 s and 369 MiB without pointers.

## Limits

- Release 0.1.0 recorded no source. Its lists are adopted when an export has a resource in common with them, so one that no export mentions stays as it is.
  If a blind write of the new release replaces all its entries before that, the first import adds them again.
- A blind write between a restore and the next import erases the mark, and the resources imported since the backup then count as deleted by that client.
