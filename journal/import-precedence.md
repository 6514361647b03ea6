# What an import or a restore may replace

## Problem

An import write has counter 0, so it loses to every edit. The protocol leaves open how two counter 0
writes are ordered, and what a restore writes. Three ordinary situations depend on it: a re-run after
an interruption, a newer export, and one export whose files are imported in separate commands.

The last one is the dangerous one. Bulk exports are split by size and sorted by resource id, so one
patient's allergies lie in several files, and `for f in *.ndjson` builds a different partial list from each.

## Options for import

| The version's time field | Re-run | Second command with other content | Verdict |
|---|---|---|---|
| The clock: the later import wins | Rewrites every record on every server; all count as stored | Replaces the list, and reports success | Rejected: loses allergies silently |
| A constant | The random nonce decides the digest, so about half count as stored | A random half is replaced | Rejected |
| Read first, then write | Exact counts | Detected | Rejected: two rounds for every record of a first import |
| Descending with the clock: the earlier import wins. Read only after a skip. | No disk write; exact counts | Detected, counted and left unchanged | Chosen |

My first plan was the clock, since it updates unedited records for free. That use is real, so it is
`--replace-imported`: after the read, it writes one step above the import that it found. That is still
counter 0, so it cannot lose a race against an edit, which a read followed by an ordinary write could.

A skip needs b+1 servers that hold something higher. A crashed writer's partial version plus liars can
supply them while the record is still absent. The read after the skip covers this too: if it returns our
version, the record counts as stored, and if it returns a lower one, the write is repeated.

## Options for restore

| Version | Result |
|---|---|
| The original counter and time | A backup's counter 5 beats an edit made today in the new cluster, which has counter 1. Rejected. |
| Counter 0, like an import | Safe against edits. But `--replace-imported` would replace restored edits, and Tuesday's backup could not follow Monday's. Rejected. |
| Counter 0, with 2^62 plus the backup's time for edits; imports keep their precedence, below 2^62 | Order: imports, restored edits by backup time, live edits. Chosen. |

Two restores of one backup tie, so restore reads first and skips what is already there. That costs a
round per record, and makes resuming a plain re-run with no checkpoint file. The write stays conditional.

## Cost

The time field of a counter 0 version is no longer a time. A host whose clock is behind the start of an
earlier import outranks that import; no clock error can outrank an edit. The scheme holds until 2116.
