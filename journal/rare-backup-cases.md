# Rare cases of export and restore

[The manual](../docs/export-and-restore.md) states the rules and the usual cases. This entry keeps the exact behavior of release 0.8.0 where the manual omits details. Its sections have the names of the manual's sections.

`export` writes an encrypted backup of every record, and `restore` writes a backup to a cluster. This page is the reference for both, and the [backup runbook](../docs/runbooks/backup.md) has the procedures.

## Export

If an import or [another bulk command](../docs/export-and-restore.md#one-bulk-command-at-a-time) overlaps the export, export and `restore --verify` name the affected sources, in JSON as `overlappedSources`. A restore opens a [conflict](../docs/import-conflicts.md#restore-and-imports) of each.
If an undo or an unbind runs, or a chart changes its person, during the export, the export starts again, at most twice. It then keeps the last backup, with a warning. A restore of that one [skips every chart that has ever changed its person](../docs/import-conflicts.md#restore-and-imports) or its `Patient`, marks its lists as incomplete, and exits with 1.

The file appears only when it is complete, with mode 0600. Only `--force` replaces an existing `FILE` or `FILE.incomplete`, even one that appears during the export.
The checksum covers keys, values and tombstones, but not versions. It is equal for equal data in
any cluster, and `import --dry-run` without a configuration prints the same checksum for an input without references to Medications.

## Restore

`--secrets` names the secrets of the exported cluster, and defaults to those of `--config`. The
target may have other servers, another b and other secrets. Restore verifies the whole file before
it writes. Records keep their value and writer, and get new versions. `--verify` also reads from a pipe, but a restore needs a regular file,
because it reads the backup more than once.

For 15 minutes after a move to other secrets, a record can refuse writes that have a request ID and no `ETag`, and FHIR writes, if it had such a write in the old cluster.
A write with a request ID whose expected version or absence does not match may be a copy of one that the old cluster applied. It gets an unknown outcome unless the record [shows](../docs/conditional-writes.md#limits) that the new cluster has had that version, so read the record then.

| Flag | Meaning |
|---|---|
| `--key KEY`, `--prefix PREFIX` | Restore only the records that match any of these. Repeatable. One that matches nothing is an error. So is one that would [make a list read as empty](../docs/export-and-restore.md#selections-of-a-chart). |
| `--dry-run` | List each record that differs from the backup, with its writer, and write nothing. Without a selection, absent records are only counted. A long list is sorted in encrypted files under `TMPDIR`. |
| `--overwrite` | See the table below. |
| `--keep-stored` | With `--key` or `--prefix`, only remove the [marks of a restore](../docs/export-and-restore.md#lists-of-an-unproven-person). |
| `--part NUMBER/COUNT` | Restore [from several hosts](../docs/export-and-restore.md#restore-from-several-hosts). |
| `--conflicts FILE` | List the records that keep a different value in a new file, one JSON line each. |
| `--allow-incomplete` | Restore or verify a backup that omits records. It ends no suspension: restore the last complete backup too, or run `recover --accept-data-loss`, after which those records read as "not found". |

## Which values a restore replaces

| The target's record holds | Default | `--overwrite` |
|---|---|---|
| The same value | Skipped | Skipped, unless an import has written the list since the backup |
| An edit or a deletion made in the target, even one that returned to the restored value | Skipped | Stored |
| A value restored from an older backup | Stored | Stored |
| A value restored from a newer backup | Skipped | Stored |
| A list that only imports have written | Replaced only by an edit in the backup | Stored |
| In the backup's own cluster, any value that was written after the backup's | Skipped | Stored |
| In that cluster, while `recover` suspends the partition: an older value, a value that lost a conditional write to the backup's, or the result of `settle --delete`. That includes values which `settle` has chosen. | Stored | Stored |
| During that suspension: a higher version from a write that may have failed before the backup's value. Too few servers had committed it, and its ballot is below the backup's, or the backup has no ballots. Or it is a blind write that is dated before the backup, or that `settle` has chosen while its version shows no order. | Skipped as `unknown-history`, and the suspension stays | Stored |
| During that suspension: a lower version that an `--overwrite` or another cluster's backup has stored, and that is dated after the backup's start | Skipped as `unknown-history`, and the suspension stays | Stored |
| During that suspension: a higher version that is a copy from a backup from before an earlier recovery. Release 0.6.0's `revert` may have stored it. | Skipped as `unknown-history`, and the suspension stays | Stored |
| In that cluster, after the suspension of a `recover` that followed the backup: a value that may be older or newer than the backup's | Skipped as `unknown-history`, with exit code 1 at the end | Stored |

To tell which of two backups of one cluster is newer, restore compares the epochs of their maps, and then the record's versions. It compares their times instead if they are of different clusters, or if one has a format version below 3.
A record that has the same value from an older backup is counted as skipped, but gets a new version.

A value that `--overwrite` stores in the backup's own cluster counts as newer than every existing backup. A whole restore during the suspension of a `recover` is the exception: a later backup replaces its values.

## Selections of a chart

A [known](../docs/fhir-api.md#what-an-empty-result-means) patient's empty list means that there are no such entries. So restore refuses a selection, and writes nothing, in these cases:

- It adds a chart's `Patient`, and leaves out a list whose entries the cluster lacks. Select the chart with `--prefix`.
- It adds a chart's `Patient`, and the backup omits such a list. Restore that list from another backup first.
- With `--overwrite`, it empties a list and keeps the cluster's `Patient`. Select the `Patient` too. That is unnecessary if the `Patient` is unchanged since the backup, and clients have added all entries of the list.

## Lists of an unproven person

Restore [skips a chart](../docs/import-conflicts.md#restore-and-imports) that may have another person than in the backup. So that no list reads as empty or as another person's, it marks these lists as [incomplete](../docs/import.md#incomplete-lists):

- Each skipped list that the cluster lacks, or has in an older version.
- After `recover`, a list that has changed since the backup, beside a `Patient` that was lost, if no surviving record shows that the patient has stayed in the chart.
- After `recover`, a list that an import had emptied before the backup, and that is lost or still empty, if that source has a `Patient` in the chart again.
- A list that an import has emptied, beside a `Patient` that an overlapping export may have read at another time.
- A list that it has restored without the entries of an [erased](../docs/erasure.md) patient. That source's next import may report each of them as `unknown-history`. Unbind the patient, or use `--take-source` once it is confirmed in the chart again.

A list may also keep a mark of import whose cause was lost with the disks. The import that ends the `restored` conflict then opens an `out-of-date` conflict, and a complete export of that type removes the mark.

## Suspension

- The restore of a later backup is unfinished.
- After `recover`, the backup is empty, or the restore of another cluster's backup has begun.
- After `recover`, the last successful export has not been restored yet. If that export omits records, the last complete one is required too. So is each export between those two, unless a later one omits the same records.

## Interruptions

On SIGINT or SIGTERM, restore finishes its writes in progress, within `--timeout`. A second signal, a kill or a timeout can leave writes unfinished, which a repair agent or the record's next conditional write
may complete later. So after an interruption, run the same command again, or restore another backup with `--overwrite`. Until then, [imports are refused](../docs/export-and-restore.md#one-bulk-command-at-a-time).

A restore completes or cancels the interrupted conditional writes of every selected record, also those of clients. For that, it rewrites even the records that it skips, with the same value and version.

## Restore from several hosts

Each part verifies the whole file, and writes its share of the records. Part 1 suspends the cluster, waits for the other parts,
prints the counts of all, and ends the suspension. The others wait until part 1 has begun. They sign nothing, so do not copy the authority key.
Their `restore.toml` is like a `client.toml` of the target, with a certificate that has the role `admin`. Revoke those certificates afterwards.

`--part` needs an empty cluster, or one that [awaits a restore](../docs/runbooks/lost-disks.md) after `recover`. All parts need the same backup, count and `--overwrite`,
and there can be 256. Run a part that has stopped again, on any host. After `abandon`, the others wait for part 1 again.

A finished part leaves a receipt in the record `maskstore/import/restore-receipts`, and writes nothing when you repeat it, also after the suspension has ended.
A part that exits with 1 leaves none, unless it has only marked lists, so the cluster stays suspended. Any other restore, or another `recover`, voids all receipts.

## Deletions without a key

`settle ID --delete` can delete a record whose key nobody knows. Its tombstone has only the record ID, and does not count toward a backup's checksum.
Another cluster has other record IDs, so restore must search the target for the key. That needs `admin.toml`, and reads every record of the target up to twice. A restore with only `--key` ignores these deletions.

If the target lacks the key, restore lists the deletion in the record `maskstore/import/keyless-deletions`, so that no older backup brings the value back.
If restore cannot tell whether a deletion applies, it writes the other records and exits with 1. [The journal](rare-cases.md#restore-deletions-without-a-key) has the remedy for each cause, and for a damaged list.

## One bulk command at a time

`restore`, `erase`, `revert`, `import undo`, `import unbind` and `import --confirm-identity` each hold the record `maskstore/import/command` until they finish.
They and all imports read that record before each write, and stop with exit code 1 if they may no longer write. Exports and dry runs always run.

| Unfinished command | It stops and refuses | It can be continued by |
|---|---|---|
| `restore` | All imports, and the other five commands | Any `restore` |
| `erase` | The same | Any `erase`. One that exits with an error holds nothing. |
| `revert` | The same | Any `revert` |
| An undo, unbind or confirmation | `restore`, `erase`, `revert`, and those three commands of other sources, which first wait for up to `--timeout` | That source's commands, [within their limits](../docs/import-identity.md#after-an-interruption) |

A command that continues another one stops it, if that still runs. After `recover`, a restore replaces any earlier command. Run each stopped import again.

That stops the command if it still runs, and takes back none of its writes. Its conflicts, an unfinished erasure and a suspension remain.
`abandon` also replaces a record that a client has damaged. The record is JSON with `"format": 1`, and backups omit it.

## Backup format, version 5

The provenance says which imports a value reflects. The requests are those in the record's [request table](../docs/conditional-writes.md#the-request-table) and its chunks.
Restore adds them to the table of the record that it writes, so a repetition gets `ErrOutcomeUnknown` and does not take effect twice.
A last request with the ID 1 is a marker. If its time is 2^29 s before its predecessor's, all requests are [anchored](../docs/conditional-writes.md#the-request-table) or have expired.
Otherwise a cluster with other secrets, which does not recognize the IDs, gives the record the [wildcard](../docs/conditional-writes.md#evicted-requests).
Restore also reads version 4, which has no ballots, version 3, which has no requests either, version 2, which has no epoch, origin, sequence or kinds 4 and 5,
and version 1, which also lacks the provenance fields and kind 3.
