# Import reads the export's manifest, and refuses what may be missing

## The problem

Four kinds of input left a wrong chart with exit code 0 in release 0.4.0:

| Input | Result |
|---|---|
| A complete export whose file had lost a few lines | Their entries were removed (KB14). |
| An incremental export after a skipped one | An order that the skipped export had stopped stayed active (KB14). |
| A complete export of a source that had removed its last resource of a type | The export had no file of that type, so the entries stayed. |
| A resource together with an undated deletion of its `id` | The resource was removed, although the `id` may have been reused (KB13). |

We had argued that each input equals a correct one byte for byte, so that no rule could tell them apart. That is true of the NDJSON files.
But every export also has a manifest, which has the missing facts. Where it does not, import can refuse.

## The rules

1. `--manifest` supplies the files, their types and counts, the deletions, the errors and the times.
2. A source's state has, for each type, the periods whose changes were imported. An incremental export must begin within the period that starts at zero.
   Every import after a source's first must be complete, state its `_since`, or have `--allow-gap`.
3. An omission removes an entry only if a manifest lists the files and each has a count or is gzip, or with `--max-removals`.
4. A complete export that lacks one of the source's types is refused, unless `_type`, `--type` or `--empty-type` says why.
5. A resource and its deletion in one run are refused, unless two different dates order them. This replaced two comparisons of file times.

## Options that were rejected

| Option | Why not |
|---|---|
| Require a manifest, and delete `--complete`, `--deleted`, `--exported-at` and `--empty-type` | Some download tools save no manifest by default, and corrections are written by hand. The manifest of a POST request has no parameters, so flags are needed in any case. |
| Take a manifest without `_since` as complete | The manifest of an incremental POST request looks the same, and its import would remove every unchanged entry. |
| Take such a manifest as incremental | A complete export has no file of deletions, so its removals would be lost, and the next export would follow it without a visible gap. |
| Check for gaps only when `_since` is known | This breaks no script, but leaves the fault in place for everyone who changes nothing. |
| Let `--complete` cover all of the source's types | An existing job that imports one type with a large `--max-removals` would remove the other types. |
| Accept gzip without a manifest as proof that nothing was lost | A checksum covers one file. A missing last part of a type is small, and passes both limits on removals. |
| Store one time for each source | Sources export different types on different schedules. And after the undo of the second of three exports, the last time hides the gap. Periods can be recomputed from the runs that are not undone. |
| Take the base URL from the manifest's `request` | Behind a proxy it can differ from the base of the server's references. `--base-url` stays. |
| Download the files | That needs the hospital's authorization protocol, and would let a manifest direct requests from the importing host. |

## Costs and limits

A scheduled import of incremental files fails after the upgrade until it passes the manifest or `--since`. A source's state from an earlier
release has no periods, so its first import derives them from the times of its past exports, for each type of which it has entries.

A model-run tester found two holes in the first version. That version used the past exports only as a fallback while no period was stored, so a dated correction
or a complete export of one type hid a skipped export. And an export of one `Group`, or with a `_typeFilter`, counted for the whole source. Each period now has a hash of its selection.

A file of an incremental export that has neither a count nor gzip can still lose whole lines unnoticed. FHIR makes counts optional, and the input
has no other evidence. Such a loss removes no entry, and the next complete export supplies the change.

## Checks of the input

A trial with 433 Synthea resources found two mistakes in the first version. A mistyped `--type` silently left the intended type incomplete, so the flag
now accepts only known types. An indented manifest that was passed as a file of resources got one error for each line, and none of them named `--manifest`.

Each input was also rewritten in the forms in which editors and spreadsheets save it:

| Input | Variants | Same result | Refused with the cause | Imported with the variant's bytes |
|---|---|---|---|---|
| Manifest | 36 | 21 | 15 | 0 |
| NDJSON | 53 | 10 | 8 | 35 |
| Patient map | 31 | 25 | 6 | 0 |

The 35 variants changed the bytes of a resource, which import keeps by design. The refused manifests were invalid JSON, or had a time, type or count that FHIR does not allow.
A `patient_id` such as `1001.0` is a valid FHIR `id`, and used to name a new chart. It is now refused, because it almost always comes from a numeric column.
