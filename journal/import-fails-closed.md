# Import fails closed, and can be undone

This builds on import-merge.md, and replaces its section on the order of exports.

## Problem

An independent review got wrong charts with exit code 0 from the merging import: a partial or incremental export with `--complete`
removed allergies; a restore that undid this was reverted by the next import; a stopped order stayed active after a wrong timestamp,
a late download, or a conflict that was reported once; a patient merge or a corrected map split a chart; a blind write erased an allergy.

They have one cause. Import decided every case, and forgot each decision that it had not carried out.

## The rules

1. **Refuse what the files show to be partial or ambiguous**, before any write.
2. **The ledger holds the source's state, and every difference from it is an open conflict.** A row has the digest of the source's version, and the
   digest that was last merged into the list. While they differ, each import of the source reports a conflict. Only an export that
   states the resource, or an operator, changes the list.
3. **An export replaces a known state only if a date says that it is newer and nothing says that it is older.** It is skipped only if the
   source's dates and import's own observation both say that it is older. Everything else is a conflict.
4. **A write that may not have seen an entry does not count as its edit.**
5. **A run that did not finish is an open conflict of its source.**
6. **A run logs each row before it changes it. Undo restores the rows that no later run has stated**, and merges like an import.

## Conflicts

| Option | Verdict |
|---|---|
| A file of conflicts, as before | The next night's job overwrites or ignores it, and exits with 0. Rejected. |
| A list of conflicts in its own record, to which each case adds and from which each case removes | Every new case needs two more rules, and a kill between two records loses or revives a conflict. Rejected. |
| Derive them in each merge from the source's digest and the base (rule 2) | A restored list, a killed write, an undo that meets an edit and a ledger of format 1 need no code of their own. Chosen. |

Each import already read the whole ledger, so it finds the lists with conflicts for free. The ledger keeps the conflicting resource, up to 1 MiB a shard,
so that `--take-source` needs no files. The old merge retried removals by itself, which is what reverted the runbook's undo. That is deleted.

A blind write is a conflict only where it can have erased something unseen: the entry is gone, is back, or has had several versions.
The price is that a program of release 0.1.0 which deletes an imported entry on purpose now causes a conflict.

A patient merge is a conflict and not automatic: a client's certificate cannot list a patient's records, and a wrong merge is worse than a split chart.

## Order

| Option | Verdict |
|---|---|
| Trust the dates, and the order of imports where there are none, as before | Each of a failover, a late download and a mistyped year left a stopped order active with exit code 0. Rejected. |
| Without dates, accept every change except a return to `active` | Passes the one reported script, and misses an old dose. Rejected. |
| Require `--exported-at` | A source's `transactionTime` comes from the same clock as its `meta.lastUpdated`, so it can be wrong too. It would also break first imports that need no order. Rejected. |
| Rule 3 | Chosen. It also replaces the special case for a mistyped year. |

Two dates are not two witnesses, because one clock gives both. So skipping a resource needs the files' modification time or a repetition as well.
The price: an undated export without `--exported-at` no longer updates or removes anything, and an old export that is downloaded late is a conflict even with correct dates.

## Removals

An absolute limit alone lets a mistake erase all of a small source, and a share alone lets a large one lose thousands. So the default has both: 100 entries,
and a tenth of a type for omissions. These are judgments, not measurements; no real hospital's exports were available. Moves count, because a wrong map moves everything.
Removals are counted from the ledger before any list is read. An entry that the ledger lacks, as in a list of release 0.1.0, is therefore never removed, only reported.

## Undo

| Option | Verdict |
|---|---|
| A backup before each import | Reads every record, and restoring it undoes clinicians' edits. Rejected. |
| A local file | Lost with the importer's host, and one more thing to encrypt. Rejected. |
| Earlier versions in the ledger's rows | Every import would read and rewrite them, and a shard holds 4 MiB. Rejected. |
| A log per run and shard, in the cluster, written before the ledger | One more write per batch of about 244 lists, encrypted like any record. Chosen. |
| Undo only the last run | Simple, but a mistake found on Monday would first remove the weekend's allergies. Rejected. |

Ten slots are reused in turn, because a deleted key leaves a tombstone for good. An undo applies the logs of all undone runs, newest first, and each step is
idempotent. So there is no progress to record, and undoing runs in any order gives the same lists. It refuses only where a later run's decisions may rest on the undone one.

Import's records are now compressed (format 2). That pays for the larger rows, and makes an older program refuse them instead of dropping the conflicts.

## Restore

A conditional write keeps the provenance, whose hash matched again once an edit was retracted. The provenance now names the sequence number of the version that it describes.
Having clients clear it would not have covered released clients. A value that 10a8415 restored counts as unedited only if it is the record's first version.

## What the property test found

`TestChartsEqualTheModelAfterEveryCleanRun` runs 40 steps of two or three sources for each seed. Its model is "the newest export that was imported and not undone, unless a clinician edited the entry".
These failures were all faults of the first implementation:

| Seed | Fault | Fix |
|---|---|---|
| 3, 550 | An export newer than the known state, but older than a conflicting one, moved a resource to a list that had no conflict. | A state remembers the latest times of its rivals. |
| 332, 735, 1270 | The same, while the conflict was open; and a resumed complete export was evidence for itself. | A change must also follow each open state. |
| 58, 176 | A clinician's deletion was undone when the source removed the resource and then had it again. | Its return is a conflict. |
| 1631 | A repeated undo forgot such a deletion. | It restores no entry that a client has deleted. |
| 225, 3878 | Without `fullUrl`, one source took another's entry for its own: one that an operator had kept, or one from a killed write. | Both count as claims. |
| 1504 | An undo removed the export on which an operator's decision about order rested. | Such a decision blocks it. |
| 16 | A killed run's write of a shard took effect after the next run had read it. | After an unfinished command, the next one rewrites each shard before it reads it. |

That code passed 3,430 seeds, about the first 570 from each of 0, 1200, 2400, 3600, 4800 and 6000. They had about 47,000 imports and 9,900 undos that
exited with 0, and 9,700 kills. The last two faults took about a thousand seeds each to find, and [a longer campaign](import-review.md) found more.
`go test ./internal/admin/fhirimport -run Model -seeds N -first-seed S` runs one; CI runs 60 seeds.

### Changed tests

The older tests now pass an export time and a limit on removals by default, and their helper for a client's edit writes conditionally. Those that expected a blind deletion
or the omission of an entry of release 0.1.0 to pass silently now expect a conflict. `TestExportOfUnknownOrderChangesNothing` no longer lets a date make repeated files new.

## Speed

The import step of `scripts/measure-bulk`, a million records, in three alternated pairs on one idle virtual machine with 32 cores. d79393d also has
that day's changes to the transport and the storage, so this shows that the target holds, and not what this change alone costs.

| | 10a8415 | d79393d |
|---|---|---|
| Records/s | 6,413; 8,484; 8,290 | 8,771; 8,990; 9,648 |
| Peak memory, MiB | 408 | 404 to 407 |
| Importer's CPU, s | 1,081; 1,054; 1,061 | 1,137; 1,144; 1,140 |
| Data directories, MiB | 65,400 to 65,700 | 61,500 |
| Host wait, s | 797; 34; 37 | 92; 15; 4 |

The host disturbed the first run of 10a8415. By itself, the change adds about 1 CPU-second per 100,000 records to an offline dry run (9.8 to 10.9 s).
I raised the pipeline's depth from 3 to 4, because a batch has one more write in sequence; I did not measure that apart.
With 20,000 dated resources, two to a list, the compressed ledger had 49 bytes per resource and the undo log 60.

## Further cases of the same kinds

| Kind | Case | Result |
|---|---|---|
| Partial input | An error `OperationOutcome` without `--complete`, which may hide a stopped order; the code `incomplete` as a warning; `SUBSETTED` in `meta.security` or on a Medication; `--empty-type` by mistake; mass deletions or moves | Refused |
| | A killed import that is never repeated, followed by the next night's | A conflict |
| Order | The same files again with a later `--exported-at`; an undated export that adds what a complete one lacked; a date ten years ahead | A conflict. Undo forgets the date. |
| Identity | `Patient.link` of type `replaces`; a later map that gives an ID to another patient; a change from shared IDs to a map; two sources' `Patient`s that are different people | A conflict |
| Blind writes | One that brings back a removed entry or reverts an update; a blind `Delete` | A conflict |
| Release 0.1.0 | A resource that the source moves or removes only after the adoption; an adoption with a client's certificate | A conflict |
| FHIR | A versioned or `urn:uuid:` `medicationReference`; integers above 2^53; a `#` reference without its target | Rewritten; a change; refused |
| Restore | A retracted edit of an imported list; a damaged ledger; a write that is retried long after its read | Kept; a conflict; read again |

## Limits

- An export that is both downloaded late and dated too late looks new in every respect. The property test gives each source only one of these faults.
- Without `--exported-at`, a late export's newest `meta.lastUpdated` can exceed that of its successor, if the source has since removed that resource.
- Nothing shows a skipped incremental export, or a blind write to a list that no later export mentions, until the next complete export.
- `other-person` is found while the lists are written, so the other resources of that patient are already in the chart. A dry run shows it, and undo removes them.
  A refusal would let one mistyped birth date block a whole hospital.
- A client's change of only a number's digits is taken for reformatting, and is lost when the source next changes that resource.
- Format 1 did not record the source's version of a conflicting update, or which patient a resource was about. Both appear with the next export of the resource.
- A dry run holds the export's new Medications in memory.
- A mapped `Patient` that 10a8415 imported keeps its old `fullUrl` until the source changes it.
