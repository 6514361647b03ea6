# An empty list is an answer only for an exported type

**Problem.** A source that exported only Patients, or whose file of allergies was lost, gave every patient "no allergies" ([0.6 user-16](bugs/search-hides-what-it-cannot-see.md), [0.6 listed-5](bugs/lost-lines-without-a-count-are-not-noticed.md)).

**Rules.**

1. Before the FHIR API answers from a list without entries, it reads the state of each source in the chart's `Patient`. One of them must have a complete export of that type, or a period of it that begins at zero.
   Undone runs do not count, and neither does an unfinished run other than the source's only one, also after the run has expired.
2. Only a manifest without `_type` covers the types that have no file. Without a manifest, such a file may have been lost.
3. Files without a manifest need `--complete`, `--since` or `--allow-gap` in a source's first import too.
4. A type's last export counts only if it selects all of the source's Patients: it has their `Group` or none, and at most a `_typeFilter` on a status. `ScopeHash` records that.
5. If a later manifest has had Patients but not the type, that export counts only for a patient who precedes it. `meta.lastUpdated` shows that, or else the time of import's last write of the `Patient`, compared with `ImportedAt`.
6. After an issue with the code `not-supported`, a type without a file is not complete. It extends a period only if nothing suggests that the issue is about that type, so that a routine warning about `_pretty` opens no gap.
7. The error names no source, because the token may lack the right to read the `Patient`.

The state already has the periods, follows undos and is part of backups, so import writes no further record. Gob adds `ScopeHash` and `ImportedAt` without a new format: release 0.6.0 drops them, and zero means unknown.

| Option | Why not |
|---|---|
| Each `Patient` names its sources' types. | A new type, and the undo of one, would rewrite every `Patient`. |
| One record has the types of all sources. | A hospital that exports allergies would vouch for the patients of one that does not. |
| Mark the lists of the other types. | That takes up to 69 writes for each patient. |
| Open a gap for each patient who is new in an export without the type. | A source with one export for each type would have conflicts and marks every night. |
| Refuse every empty list of a type that ends before the Patients. | That is always so if the export of Patients runs last. |
| Refuse creates too. | A cluster whose clients keep a type could never begin a list. |

**Cost.** A search of a list without entries takes one more read, or one for each source that lacks the type. All of a source's patients share that record, so such searches fail while its group is unavailable. The time was not measured.
If clients or a source without Patients keep a type, an operator must run `import --empty-type` once for each source of Patients. Without a manifest, the first resource of a type needs `--type` in the earlier exports, or a complete export.
Rule 5 cannot tell a changed patient from a new one, so a changed patient's empty lists of that type fail too until its next export. A type with a `_typeFilter` on a category never reads as empty.

**Limits.** Without `meta.lastUpdated`, rule 5 relies on the importing hosts' clocks and on the order of the imports. It misses a patient whose export was imported before an older one of the type, or whose `Patient` a blind write has replaced.
Rules 4 and 5 need a manifest that this release has imported. A state that records no types counts as having all, so that an upgrade fails no search. That is the state of a source that only release 0.6.0 or an earlier one has imported.
The same holds for an absent state, and for a `Patient` that only clients have written. The record interfaces answer "not found" for an absent list, which is no statement about the patient.
