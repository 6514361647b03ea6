# Rare cases of import's conflicts and undo

[The manual](../docs/import-conflicts.md) states the rules and the usual cases. This entry keeps the exact behavior of release 0.8.0 where the manual omits details. Its sections have the names of the manual's sections.

[Import](../docs/import.md) keeps a ledger for each source, which records what the source has said about each resource and what was merged into each list.
With it, import decides three things in turn: [which charts the source may change](../docs/import-identity.md), [which statement about a resource is the newest](../docs/import-conflicts.md#order-of-exports),
and [how to merge it with clients' edits](../docs/import-conflicts.md#edits). Whatever it cannot decide stays as it is, and becomes a [conflict](../docs/import-conflicts.md#conflicts).

## Edits

Import compares each resource with the source's version that it last merged into the list.

| The source's resource | The list's entry is unchanged | A client edited or deleted the entry, or deleted the record |
|---|---|---|
| Changed | Updated | Conflict, unless both agree, the source changed only `meta` and has no security label that the entry lacks, or the client only appended to `note` |

Notes that clients have appended stay at the end of the updated resource's `note`. Import merges no other members, because one side's dose may not suit the other's drug. Two versions that differ only in `meta.lastUpdated` and `meta.versionId` agree.

A new resource is added, also to a deleted record. Entries of clients and of other sources stay. The source's `0.010` differs from its `0.01`.
Many JSON libraries reformat what they read. So it does not count as an edit if a client only reformats the JSON, shortens a number such as `0.50` to `0.5`, or drops `meta`. It does count if the client drops another member, or changes `0.5` to `0.50`.
Once a patch has replaced a number with an equal one, such as `0.50` with `0.5`, every other notation of a number in that list counts too.
What a client adds beside the resource, such as `entry.extension`, stays in an update, and makes a removal a conflict.

**Clients must keep each entry's `fullUrl`.** A prescription's reference `Medication/1` resolves against that URL, and nothing else tells the `Medication/1` of two sources apart.
For the same reason, a client's own entry needs a `fullUrl` of its own if its `id` may also be one of a source's. `--take-source` never replaces such an entry.

If a client moves an imported entry to another list, that becomes a conflict once the source changes the resource and an export has a resource for that list.

**Clients should edit lists with [conditional writes](../docs/editing-records.md).** A blind `Put` or `Delete` may come from a client that read the list before an import, and so may revert that import unknowingly.
Each of the source's entries that such a write removes, brings back or may have reverted is therefore a conflict, once an export has a resource for that list.
A write that names the version which it replaces causes no such conflict. `If-Match: *` names none, so it counts as blind. So does a patch that sets, moves or removes all of `/entry` without a `test` of all of it.

## Prescriptions and their Medications

"5 tablets" is right for only one strength, and a list's prescriptions share their `Medication`. So whenever an import, an undo or a resolution would leave an entry beside
another version of a Medication or of an ingredient than the entry's last author saw, the entry gets a `contained` copy of the version that its author saw.

| Entry | It gets a copy when |
|---|---|
| One that a client has added; or one of the source that a client has edited (except by appending to `note`), that a conflict or `--keep-stored` has kept, or that references another version with `/_history/N` | The source changes or deletes the Medication. For an edited entry, its first arrival counts too. |
| One that the source adds or changes | A client has edited the list's Medication, or the source's newest Medication is [incomplete](../docs/import.md#incomplete-resources) or of unknown order. |
| One that the source changes, and that still references a version with `/_history/N` | The same import replaces that version. |
| One that an unfinished import may have changed | Another import changes the Medication. |
| One that only an earlier release has imported, which removed `/_history/N` | The source deletes the Medication, or changes its `code`, `form`, `amount`, `ingredient` or `contained`. |
| One that a run has stated after an undone change of the Medication | An undo takes that change back. |
| One that an undo reverts | The Medication differs from the one before the undone run, or is missing. |

Any other entry of the source follows the source's Medication. A change of only the Medication's `meta` causes no copy.
If import lacks the right version, the copy names no drug: its `code` has the extension `data-absent-reason`, and a `text` with the Medication's ID.

For an entry of the source, import also reports `both-changed`, unless you have kept the entry after its removal. `--keep-stored` keeps the entry with its copy.
`--take-source` stores the source's prescription with the source's Medication. For an edited entry, pass an export that has the prescription too.
If the source itself wrote the entry, the conflict also ends once an export has the prescription or its Medication, and the list takes that Medication.

## Order of exports

One old file is evidence about the resources in it, and about the resources of their types that the export omits. To contradict a date, the file's time must precede that date by an hour.
The files must have the time of their download, not the source's: use `wget --no-use-server-timestamps`, and no `curl --remote-time`.

Give every export its time. If import could not order an export that had no `--exported-at`, it assumes that the export may be as new as its files, or as its import if it came through a pipe.
Even after you have resolved its conflicts, another export that changes one of its resources is then a conflict if it is dated before that time.

Two changes need no date: a deletion, and a resource of a type for which the source has had no complete export and that import has never seen.

A change is also `unknown-order` if its `meta.versionId` is a lower integer than the source's last one, and its `meta.lastUpdated` is not later.
Import remembers that integer after a deletion, an omission and a version without one. The deleted version itself counts as lower.
If release 0.6.0 imported the last version and a client has replaced its `meta`, every integer counts as lower. So it does if import has no integer for a removed resource, and that returns without a `meta.lastUpdated`.
Otherwise import cannot detect an old export that both arrives late and has later dates. A regular complete export corrects that.

## Conflicts

```sh
maskstore import conflicts --source north --json > conflicts.jsonl   # one line each; without --source, of all sources
maskstore get --allow-incomplete Patient/7/AllergyIntolerance        # have a clinician compare it with the source
# Divide the lines between keep.jsonl and take.jsonl.
maskstore import --source north --keep-stored keep.jsonl --take-source take.jsonl
```

`--take-source` stores the source's version. `--keep-stored` keeps the list's version until the source changes the resource again. For an `unknown-order` conflict, it keeps it until an export has the doubtful version again.
If a later doubtful export has moved or removed the resource, that is a conflict of its own. Of the versions that you take for one list, the last imported one wins.

A line describes the conflict as you saw it. It has no effect once the list's or the source's version has changed, or once another export that import could not order has had a different version.
An import's `--conflicts FILE` writes the same lines. Lines of other sources are skipped.

A conflict has one of ten reasons. Where a reason has several causes, the member `detail` names the cause.

| Reason | Meaning | Resolution |
|---|---|---|
| `unknown-history` | The list differs from the source, and import cannot tell who changed it. That follows a blind write, a client's move or a restore, or concerns an upgraded [list without a ledger](../docs/runbooks/upgrade.md#lists-without-a-ledger). | Either flag |
| `out-of-date` | The list lacks a change of an earlier export, as after a restore. With a `detail` and the key of a `Patient`, a whole [chart has missed an export](../docs/import-identity.md#exports-that-a-chart-has-missed). | Import the resource again. For a single resource, either flag works too. |
| | The list has lost the entries of a patient whom the source has removed or moved, but whose edited `Patient` stays. It would otherwise read as empty. | Remove the `Patient` with `--take-source`, or import the patient again. `--keep-stored` accepts the list. |
| | After a restore, a command has emptied the list, but its `Patient` is from a later run, which the ledger may lack. | Repeat the imports since the backup, and confirm the restored ledger. `--keep-stored` declares the list complete. |
| `patient-merged` | `Patient.link` says that the source has merged two patients, also if no list takes that `Patient`. Import moves only the resources that the source moves. The conflict outlasts the link, the `Patient` and an undo. | Move the entries of clients, import the other sources with corrected maps, and then use `--keep-stored`. End an `identity` conflict of the chart first. |
| `incomplete-resource` | An entry was stored, but its `medicationReference`, `itemReference` or `instance` has neither a known target nor a `display`. | Import the Medication, or use `--keep-stored`. |
| | An entry references a version of a Medication, and that has another `meta.versionId`. | Import matching versions. `--take-source` approves the list's version. `--keep-stored` gives the entry [a copy](../docs/import-conflicts.md#prescriptions-and-their-medications) that names no drug. |
| | The export has only an [incomplete version](../docs/import.md#incomplete-resources) of the resource. | Import a complete version, or use either flag. `--take-source` removes the entry. |
| `unusable-record` | The record's value is not a FHIR Bundle. Import never replaces such a value. | Correct or delete the record and import again, or use `--keep-stored`. |
| | The merged list would exceed 4 MiB, or it lacks resources that it could not take earlier. Reads of such an [incomplete list](../docs/import.md#incomplete-lists) fail. | Shorten the list and import again, or use `--keep-stored`. After 5,000 omitted resources, that needs a complete export. |
| | The secrets do not decrypt the record. | Update the secrets or restore the record, and import again. |
| `unfinished-run` | An import was interrupted, or skipped a resource as outdated while an undo was interrupted. | Run it again, import a newer complete export, or undo it. If it can no longer be undone, or has changed bindings, `--keep-stored` counts together with any complete export. |
| | An undo was interrupted. | Run it again, and then each import that is unfinished because of it. |
| | Import has not yet searched an upgraded cluster's [lists without a ledger](../docs/runbooks/upgrade.md#lists-without-a-ledger). | Run one import with `admin.toml`. |
| `restored`, with the resource `lists` | A [restore](../docs/import-conflicts.md#restore-and-imports) may have returned lists to a state before the source's last imports. | Run any import of the source, such as its last one. It checks every list, and removes a `Patient` that had left its chart. |
| `restored`, with the resource `ledger` | After a [restore](../docs/import-conflicts.md#restore-and-imports), the source's ledger may lack imports that the lists have. Import also opens it for a source that the cluster's list of sources has lost. | [Repeat the imports](../docs/runbooks/backup.md#repeat-the-imports-since-a-backup) since the backup, including any that followed the restore. Use `--keep-stored`, which checks every list, before the first unbind or move of a patient, or else at the end. |

A conflict stays open after `--take-source` in these cases:

- It is the `out-of-date` or `unknown-history` conflict of a Medication's own record, and the ledger lacks the version. Import the Medication again; `--keep-stored` has no effect there.
- Its entry has a copy of a Medication, and an unfinished import or an `unknown-order` conflict may have a newer prescription. End that first.
- Its chart is blocked by an `identity` conflict. Resolve that first; `--keep-stored` waits for it too.
- The ledger lacks its resource, because each of a source's 4,096 ledger records keeps at most 1 MiB of them. Pass the export's files too.
- An edited entry has lost its `fullUrl`, and may be another source's resource with the same `id`. Give the entry its `fullUrl` again,
  and resolve the conflict that the next import reports. `--keep-stored` works without that.

## Undo

- Entries of clients and of other sources stay. An entry that a client has edited since the run stays too, and becomes a conflict. A note that a client has deleted since stays deleted.
- A resource that a later run of the source has stated keeps that state. A new Medication stays only where a later run's prescription references it. A changed one can cause a [conflict](../docs/import-conflicts.md#prescriptions-and-their-medications).
- A binding that the run has made ends, unless a later run has used it. The chart keeps its person, so another person needs a [confirmation](../docs/import-identity.md#confirm-an-identity).
- Undo says so if the run was already undone. If another run has followed that undo, it exits with 1, because you may have meant that run.
- The undo of a resolution opens its conflict again.
- Repeating the source's last import continues its run, under the same ID, so one undo reverts both. A command without files counts as a repetition only if it has the same resolutions.

A source's last ten runs can be undone. When an undone run drops out of those ten, the runs from before its undo can no longer be undone either. Undo also refuses in these cases:

| Case | What to do |
|---|---|
| A later run was interrupted, or dealt with exports out of order. | Undo that run first, and import its files again afterwards. |
| This run or a later one has confirmed or ended a binding. | Undo the runs in reverse order, from the last one. [An interruption](../docs/import-identity.md#after-an-interruption) of such an undo stops the source's other commands. |
| The undo would return a patient or its entries to a chart that [another person has not left](../docs/import-identity.md#a-charts-former-person). | Unbind that patient, or correct the patient map and import again. |
| The run met the changes of an import that overlapped a restored backup. | Import a new complete export instead. |
| The source's ledger was restored, and the undo would revert or cross a change of a binding. | Import a new complete export instead. |

## Import's own records

| Records | Size |
|---|---|
| The lists of sources and of [erasures](../docs/erasure.md), and each source's state and Medications | Small |
| A ledger in 4,096 records per source, with the bindings and the open conflicts. Each import reads all of it. | About 50 bytes per resource and per patient |
| The patients that are bound to each chart, in 4,096 records that all sources share. Names and birth dates are stored as hashes. | About 40 bytes per patient |
| An undo log for each of a source's last ten runs. A later run deletes it. | About 60 bytes per resource of the export, plus the entries that the run replaced or removed |

## Restore and imports

Meanwhile a source's ledger can disagree with the lists. Restore [stops all imports](../docs/export-and-restore.md#one-bulk-command-at-a-time), and before any write that may cause this, it opens a `restored` [conflict](../docs/import-conflicts.md#conflicts).
That conflict's resource is `lists` if the lists may be behind the ledger, and `ledger` if the ledger may be behind the lists.
The restore of a whole, complete backup into a new cluster leaves none, unless the backup overlapped an import or another bulk command. [The journal](rare-cases.md#import-which-conflict-a-restore-opens) has every case.

`--overwrite` replaces one of import's own records only if it is damaged, or if `--key` or `--prefix` names its source, as in
`maskstore/import/north/`. Even then the source keeps the bindings that it has stored since the backup.

`restore --overwrite` refuses to start while a source has an [interrupted change of bindings](../docs/import-identity.md#after-an-interruption). Finish that command first. If it needs lost records, run `maskstore abandon`, and restore those without `--overwrite`.

Restore never writes a list into a chart that may now be another person's. It skips the chart in these cases:

- Since the backup started, the chart was given to another person.
- Since then, a patient has left the chart who had no `Patient` resource, or did not match the chart's person.
- With `--overwrite`: a patient that the backup has in the chart has left it, and the chart has other entries now. If another of those patients has stayed with its `Patient`, and the backup overlapped no import, restore skips only the `Patient` and the lists with entries of the one who left.
- The backup is of another cluster, the target already has sources, and the two have different persons in the chart.
- A `recover` has followed the backup, and a newer surviving record shows another person. If the chart's `Patient` and its record of bindings are both lost, it suffices that its patient has left.

The first two cases end once the chart has exactly the backup's patients again, as after an undo. That needs a backup of the same cluster that overlapped no import, and `Patient` resources that [prove the identity](../docs/import-identity.md#when-a-binding-arises-by-itself).

It skips only the `Patient` if that patient left the chart during the export, or before a `recover` that has kept one of the emptied lists.

Restore then writes the other records, [marks the skipped lists that the cluster lacks](../docs/export-and-restore.md#lists-of-an-unproven-person), and exits with 1, and `--dry-run` lists the skipped ones as `other-person`. To read such a list, restore the backup into a new cluster, unless the chart changed its person during the export.

If a skipped chart has lost its `Patient` and has kept newer entries, import blocks its patients with an `identity` conflict. Resolve the `restored` conflict, unbind the patient who had left, and confirm the chart's present one.
