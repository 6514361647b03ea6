# Rare cases of import's input

[The manual](../docs/import.md) states the rules and the usual cases. This entry keeps the exact behavior of release 0.8.0 where the manual omits details. Its sections have the names of the manual's sections.

Import stores each line byte for byte, with two exceptions. It replaces patient IDs according to a [patient map](../docs/import.md#several-sources).
And it rewrites a `medicationReference` to one of the source's own Medications as `Medication/<id>`, with any `/_history/N` that it had. With `--base-url`, it does the same to an absolute `itemReference` or `instance`.

## Exit codes and flags

| Flag | Meaning |
|---|---|
| `--source NAME` | The exporting system. It is required, and must always be the same for one system. |
| `--manifest FILE` | Import the files that the [manifest](../docs/import.md#the-manifest) lists. |
| `--exported-at TIME`, `--deleted FILE` | Describe an export [without a manifest](../docs/import.md#files-without-a-manifest). |
| `--complete`, `--since TIME`, `--allow-gap` | Say [which period](../docs/import.md#complete-and-incremental-exports) the export covers. |
| `--request URL` | The export's request with its parameters, if no [manifest](../docs/import.md#the-manifest) has them. |
| `--member-history` | The export has the earlier resources of each patient who has [joined its `Group`](../docs/import.md#exports-of-a-group). |
| `--constant-filter` | The source never changes the elements that the export's [`_typeFilter`](../docs/import.md#the-manifest) tests. |
| `--type TYPES`, `--empty-type TYPE` | Say [which types](../docs/import.md#types-without-a-file) the export covers. |
| `--max-removals N` | Replace the limits on [removals](../docs/import.md#removals). |
| `--exclude-status TYPE=STATUSES` | Keep resources [with an ended status](../docs/import.md#excluding-ended-statuses) out of the lists. |
| `--omit-oversized` | Import the other lists if some exceed 4 MiB, and mark those as [incomplete](../docs/import.md#incomplete-lists). |
| `--patient-map CSV`, `--shared-patient-ids` | See [Several sources](../docs/import.md#several-sources). |
| `--base-url URL` | The exporting server's base URL. It is required if the export has both relative and absolute [references](../docs/import.md#which-patient), or another base URL than the source's earlier exports, and with a patient map if a link to a merged patient is absolute. |
| `--conflicts FILE`, `--keep-stored FILE`, `--take-source FILE`, `--confirm-identity FILE` | List or resolve [conflicts](../docs/import-conflicts.md#conflicts). |
| `--dry-run` | List each entry that would be added, updated or removed, store none of them, and exit as the import would. The list includes the writes that an interrupted run has left unfinished; like any read, a dry run may complete those. Without a configuration, a dry run only validates the files. |
| `--temp-dir DIRECTORY` | The directory for encrypted sort files, which are as large as the uncompressed input. Their keys never leave the process. |

## The manifest

Import looks for each file under the last segment of its `url`, with or without the suffixes `.ndjson` and `.gz`. The file may also be in a
subdirectory named after its array, such as `deleted/`. A relative `url` is a path inside the manifest's directory.
The files are NDJSON, plain or gzip. A byte order mark, CRLF and blank lines make no difference.

| Member | Use |
|---|---|
| `transactionTime` | It [orders the export](../docs/import-conflicts.md#order-of-exports), and the next incremental export must begin no later. |
| `count` and `type` of a file | Import refuses a file with another number of lines, or with a resource of another type. |
| `fileSize` of a file | Import refuses a plain file without a `count` that has fewer bytes. |
| `deleted` | Import removes the resources that these files name. |
| `error`, `outcome` | Import refuses the export if one of these files says that it is [partial](../docs/import.md#invalid-input). |
| `_type`, `_since` and `_until` in `request` | They say which types and which period the export covers. `_till` is another name of `_until`. |

The manifest of a POST request omits the request's parameters, and some manifests omit the request. Pass its URL with the parameters to `--request`.
Leave types that have no patient, such as `Practitioner`, out of `--type`.

Import refuses a manifest that has more than 16 MiB, that links to a next page, or whose request has `_elements`, `allowPartialManifests=true` or an `organizeOutputBy` other than `Patient`.
The request's path must end in `$export`, `Patient/$export` or `Group/<id>/$export`. If the server's base URL itself ends like such a path or like that of another resource, as `/Patient/r4`, `/group/r4` and `/Organization/5` do, pass `--base-url`.
It also refuses a member or a request parameter that it does not know, because that may restrict the export. If the server's manual rules that out, remove it from the saved manifest.
A `_typeFilter` on anything but `category`, `class`, `intent` and `type` needs `--complete`, because a resource can leave it. An incremental export with a filter on those needs `--constant-filter`, which states that the source never changes them. An incremental export of active orders never mentions an order that was stopped, so that order would stay active in the chart.

## Files without a manifest

Without `--request`, import takes the request from a `log.ndjson` among the files, or else from the source's earlier exports. If there is none, it treats the files as those of a [`Group`](../docs/import.md#exports-of-a-group).
NDJSON has no end marker, so without a `count`, a `fileSize` or gzip, import cannot notice that a file has lost whole lines.

## Complete and incremental exports

After a refusal, import the missing export or a complete one. `--allow-gap` accepts the gap instead, but **all of the source's lists of those types are then incomplete** until you do.
Undoing a run that later ones have followed has the same effect.
An export cannot be newer than its files. If its time is more than an hour after their modification time, it is misdated, and does not count toward the imported period.

All manifests of one source must select the same resources: the same `Group`, if any, and the same `_typeFilter` for each type. Otherwise an export could miss a change that belongs to the imported period.
Import therefore refuses another selection unless you pass `--allow-gap`. With that flag, an incremental export is merged but does not extend the imported period. A complete export becomes the source's new selection, and removes the resources outside it.
If the earlier imports had no manifest, the first manifest with a `Group` or a filter needs `--allow-gap` once.

## Types without a file

Without either, import cannot tell the two cases apart. It then refuses a complete export that lacks a type of which the source has entries. Pass `--empty-type TYPE` if the source has removed them all,
or `--type` with the types that you exported. With `--allow-gap`, the entries stay.
Import refuses `--empty-type` if the export has some resources of that type, and is not complete for it.

If the server reports an issue with the code `not-supported`, it may have left out a type. If the source has entries of a type without a file, import then refuses a complete export until you pass `--empty-type` or `--allow-gap`.
It covers such a type only if an earlier export has covered it, the issue does not mention it, and the export is incremental or the source has no entry of it.

An incremental export may have a type for the first time only if earlier exports cover it: by `_type`, by `--type`, or by a manifest without either. Otherwise import a complete export of that type.

## When a list is complete

A list is complete only while an export covers it. Import stores that in the list itself, in the write that changes its entries, and stores an empty `Bundle` for a covered patient without such resources.
Any other list of an exported type is [incomplete](../docs/import.md#incomplete-lists), and import prints their number. No write of a client makes a list complete.

A complete export covers the patients that it selects. Incremental exports without a gap keep those patients covered, and those of a whole server also cover its new patients.
If a chart has several sources, or several patients of one source, each of them that exports the type must be covered.

| The list is incomplete after | It is complete again after |
|---|---|
| The undo of a source's only export of allergies, conditions or prescriptions, unless another source covers the list | That type's next complete export, or `--empty-type` |
| A new patient has come in an export of other types, or in one with `_until`. Or an older increment has followed one with `_until`. | The type's next export without `_until` |

## Exports of a Group

A complete export with `Patient` resources is its own roster. But a server may add a `Patient` that a member's resource references. So without the `Group` resource, neither of two patients that one resource names is covered.
A patient who leaves the `Group` keeps its entries. A `_typeFilter` on `Patient` counts as a `Group`.

## Excluding ended statuses

When a resource gets an excluded status, import removes its entry, unless that version is [incomplete](../docs/import.md#incomplete-resources). That counts toward no limit on removals, and it is a conflict if a client has edited the entry.
The entry returns when the status changes again. Pass the flag with every import, and repeat it for each type. After you change it, import a complete export,
because an import changes only the resources in its files.

Import compares the member `status`, and the standard codes in `clinicalStatus` and `verificationStatus`. It excludes only these statuses:
`cancelled`, `completed`, `declined`, `ended`, `entered-in-error`, `finished`, `inactive`, `not-done`, `refuted`, `resolved`, `revoked`, `stopped` and `superseded`.

## Incomplete resources

- The resource has the label `REDACTED`, `MASKED`, `ABSTRED`, `AGGRED`, `ANONYED` or `PSEUDED` in `meta.security` or `meta.tag`.
- The resource has nothing but its type, `id` and `meta`, or nothing but those three and its subject. Some servers export such a marker for a deleted resource. A `Patient` counts as a marker only if it has `meta.extension`.
- Its optional subject has only an `identifier` or a `display`, and no `type` other than `Patient`. Or a participant whose `type` or `reference` says `Patient` has no literal reference, as with a search or `urn:uuid:`.
- The resource would leave a patient's list, and its subject is no literal reference, as with a contained `Patient`. Or it has a participant that may be that patient: another server's, a contained one, or one without a type and a literal reference. Only that list keeps its entry: the lists of the literal participants get the new version.

## Incomplete lists

| Cause | The mark is removed when |
|---|---|
| The list would exceed 4 MiB, so import could not store the source's changes. | The list has every resource of that source. Shorten it, for example with `--exclude-status`, and import a complete export. `--keep-stored` closes the `unusable-record` conflict, but the mark stays. |
| The record's value is no Bundle, so import could not store a change. A `Patient` list is not marked. | The value is a Bundle again, and you have imported the source. |
| An open [conflict](../docs/import-conflicts.md#conflicts) with the reason `both-changed`, `unknown-history` or `unknown-order` withholds a change, such as the end of a prescription. | The conflict ends, or you resolve it. |
| An undo, a restore or an interrupted import has left the list without one of the source's changes. The undo or the next import finds that, and reports an `out-of-date` conflict. | You import the resource again, or resolve the conflict. |
| Import has [blocked the chart](../docs/import-identity.md#identity-conflicts) of a bound patient, and has skipped resources of that type, or a change of one of the list's Medications. The `Patient` list is not marked. | You end the block and import the skipped export again, or undo the run that skipped it. |
| An entry references [another version of a Medication](../docs/import-conflicts.md#conflicts) than the list has. | The conflict ends, or you resolve it. |
| The list has lost all of the source's entries with their patient, but the chart keeps its edited `Patient`. | The patient returns, the `Patient` is removed, or you pass the list's `out-of-date` conflict to `--keep-stored`. |
| An open `patient-merged` conflict links the chart with another one. Every list of both charts is marked, apart from the `Patient`, and so are those of a chart that one of their patients moves to. | You resolve the conflict, or import the source again after the erasure of the patient with the link. A list that was absent then remains as an empty Bundle, even in a chart without a patient. |
| A restore [could not prove whose list it is](../docs/export-and-restore.md#lists-of-an-unproven-person). | The source's imports are repeated. If a client has written the list, you restore it or run `restore --keep-stored`. |
| No export [covers](../docs/import.md#when-a-list-is-complete) the list. | An export covers it. |
| The source has exported only an [incomplete version](../docs/import.md#incomplete-resources) of one of the patient's resources. | The conflict ends, or you resolve it. |

Writes still work, and keep the mark, even if they replace or delete the whole list. A restored list has both its own mark and that of the backup, unless the backup is of a later state. Only import removes it.
A marked list that a client has deleted has a value of 0 bytes.

## Several sources

The first source needs one of these flags too in any of these cases, because its IDs may then no longer be the cluster's:

- It has used a patient map before.
- All its imports were undone, and another source has imported.
- The base URL of its references or deletions has changed.
- In a sample of 32 of its `Patient` resources, most describe other people than those that the cluster already has.

A map that gives two patients one `patient_id` is refused. If they are one person, name one row in the other's column `same_as`.
Both patients' resources then go into one chart, which has the `Patient` of the named row, and also the other one while that reports a death:

A mapped `Patient` has the `fullUrl` `…/SOURCE/mapped/SOURCE_ID/Patient/ID`. A reference to a patient that the map lacks,
such as an asserter, becomes `…/SOURCE/unmapped/Patient/SOURCE_ID`. So does one to a [blocked](../docs/import-identity.md#identity-conflicts) patient, also without a map, until you import that resource after the block. An unchanged resource keeps its reference to a bound chart.

## Who may change a source

A source has no site while only the administrator, or hosts without a site, have imported it. The first host with a site that imports an export of it then gets it for that site. Until then, such a host can run none of the other commands on it.

## Which patient

| Resource | Result |
|---|---|
| `Group`, and any other without a patient, such as `Practitioner`, or one whose subject is a contained resource; events of a `log.ndjson` | Not imported; counted in the report. If a subject becomes a contained resource, the earlier entry [stays](../docs/import.md#incomplete-resources). |
| The reference is absolute or has `/_history/<n>` | Stored like one with a relative reference. If all references to patients and Medications are absolute, they must share one base URL, which is taken to be the exporting server's. If only some are, pass `--base-url`. A base URL that the source's earlier references lacked needs that flag too, also in a deletion, unless the manifest's `request` begins with it. |
| The reference has another base than `--base-url` | A subject is refused, a participant is ignored, and a `medicationReference` stays as it is |

A `Medication` has no patient. Import copies it into each list whose entries or Medications reference it, even if it arrives in an earlier or later export than they do. Only a deletion removes it from those lists.
If it has an `unknown-order` conflict, that has the key `maskstore/import/SOURCE/unlisted/Medication/<id>`, and one resolution covers all lists. A prescription that changes meanwhile has [a conflict of its own](../docs/import-conflicts.md#prescriptions-and-their-medications).

## Invalid input

- invalid JSON or UTF-8, a repeated member name, an invalid `meta.lastUpdated`, or a line above 128 MiB or with more than 9,000 levels;
- a patient's resource whose type has no patient in FHIR R4, such as `ProcedureRequest` of STU3;
- a resource that lacks a literal reference to the subject that R4 requires of it, or whose subject is a search or `urn:uuid:`;
- a `Patient` whose `replaced-by` link has no literal reference to a `Patient`;
- a partial export: a resource tagged `SUBSETTED`, or an `OperationOutcome` with the severity `error` or `fatal` or one of the codes
  `incomplete`, `timeout`, `too-costly`, `throttled` and `suppressed`, or a `warning` with another code than `informational` and `not-supported`, or a `not-supported` issue that names an exported type other than `Patient`;
- a patient that the patient map lacks, or a `patient_id` that a spreadsheet has saved as a number, such as `1001.0` or `1.23E+11`;
- one type and `id` twice with different content, or both as a resource and as a deletion, unless their `meta.lastUpdated` orders them.
  If a source reuses the `id` of a deleted resource, import each of its exports separately;
- a damaged or truncated gzip file, or an empty file unless its `count` in the manifest is 0;
- a list above 4 MiB, unless you pass `--omit-oversized`.
