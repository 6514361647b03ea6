# The list of erasures is the authority for every reader

**Rule.** A client accepts an archived value of an erased key only from an archive that has applied every finished erasure, and only if the key's own erasure is finished.

An erasure used to be known only to the archive files that were open at that moment. An old volume, an unlisted agent and a moved cluster each served the values again.

1. The digest of the list covers the target and the start of each finished erasure. It is keyed like a record ID.
2. `erase` reads each archive's digest first. An archive with another digest than the list's gets every logged tombstone, and is scanned for the erased charts. Every archive then gets the new digest, unless its process has changed meanwhile.
3. Each page has the archive's digest. `openArchivedVersion` reads the list by vote, and withholds a value of a covered key that only other archives have. Import's own records count as covered by every erased patient.
4. `erase status` fails until every listed agent has the digest or no archive. `erase` and `erase status` refuse while a valid repair certificate is not listed.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which values of an erased key are served? | Those of an archive with the digest, which has only new data | None: new data under an erased key would have no history. Those above a version in the list: a failed write has a higher ETag, and a reader cannot tell a version's generation. |
| What does a late erasure spare? | A version above the tombstone with a Commit from the record's current generation. The fact of a Commit now has its epoch; an older fact counts as epoch 0, unless the archive has already applied that tombstone. | Nothing: a new archive would lose the history of new data. It still loses their uncertain and replaced versions. |
| What if the log has no tombstone of a listed target? | An outdated archive stays outdated, and `erase status` names the target. | Erasing below the current version: any client can add a target to the cluster's list, and could so have a history destroyed. |
| When does a backup follow an erasure? | Its own list has that erasure as finished. Export reads the list before its scan, and says so in the copy. | The clocks of two hosts. A backup of an earlier release needs both its list and its clock, because it may have read the list last. |
| Which restored values survive a repetition? | Those of a backup for which the log has recorded that it follows the erasure | A value that `--overwrite` has restored names no backup, so its time is still compared. |
| When is another cluster's erasure finished here? | After the restore has deleted the unchanged copies from that cluster, and the archives their history | Deleting every value: the same ID may be another person in a cluster with its own data. That erasure stays unfinished, and the restore exits with 1. |
| How does a restore know the later erasures? | From the log beside the `admin.toml` in the directory of `--secrets`, or from a copy of it. Without either it needs `--no-erasure-log`. | Always a copy or the flag: most clusters never erase, and their directory proves that. |
| What if another cluster's log is copied over this one's? | The log is also saved as `erasures.json.CLUSTER-ID`, and the two are merged. | One file: the second copy during a move lost the tombstones of the first restore. |

## Cost

- A history call that opens an archived value reads one more record, and fails while the list is unreadable. `audit --client` lists that read.
- After the upgrade, and for each new archive, the earlier values of erased keys are unavailable until `erase repeat` or the next `erase`. `erase` needs upgraded agents.
- A restore that adopts the erasure of a patient scans the cluster and the archives once. It needs every listed agent.
- Formats, all additive: an archive has the key `d` and longer Commit facts, the log has four fields, a backup's list has one, and agents have `/v1/archive/erasure-state`.

`TestNoSequenceOfErasuresAndOldVolumesServesAnErasedValue` mixes writes, erasures, repetitions and old volumes on a running cluster. `TestNoSequenceOfCommandsReturnsAnErasedValue` mixes erasures with killed commands, restores, recoveries and moves in a store without servers or archives; `-erasure-seeds` sets its length.
No model has both, or a write that only some servers hold.

A modified or older client can still read from an outdated archive. Preventing that needs a signed map for each erasure.
