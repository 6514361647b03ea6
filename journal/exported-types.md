# An empty list is an answer only with proof

**Problem.** A source that exported only Patients, or whose file of allergies was lost, gave every patient "no allergies" ([0.6 user-16](bugs/search-hides-what-it-cannot-see.md), [0.6 listed-5](bugs/lost-lines-without-a-count-are-not-noticed.md)).

**The first design was wrong.** It answered from the periods with which import refuses a skipped export, and subtracted the known exceptions in seven rules. Those periods are lenient on purpose: they absorb an accepted gap, a routine warning and an earlier release's unknown types.
It also guessed a patient's age from the importing hosts' clocks. Each later tester found more exceptions.

**Rule.** `coversPatient` in `fhirimport/exported_types.go` accepts an empty list only if the type's newest complete export, and increments of the same scope without a gap, reach the patient's arrival. One source of the chart's `Patient` must export the type, and each that does must pass.

- **Proofs.** Each run stores what its export proves, apart from the periods: types, scope, beginning and end. An export proves nothing about a type that it has not requested, or that has no file beside a `not-supported` issue. Without a manifest, a complete export proves only the types of its files and of `--type`.
  A proof counts once its run has finished, and until that is undone. Before, it counts only for the Patients that the run adds, because those follow their lists. Expired runs are merged into one chain for each type.
- **Limits of a request.** An export with `_until` [lacks what has changed since](bugs/export-with-until-proves-an-empty-list.md), so it only connects the chain to a later export without it. A filter on `active` [proves only a search for that status](bugs/filter-on-active-omits-current-resources.md).
- **Arrival.** The write that adds a `Patient`, or first states it as a member of a `Group`, stores the export's run, time and scope in the record's provenance. Without that, every export of Patients counts as a possible arrival.
- **Reaching it.** An increment of the whole server has all resources of a new patient, so any later export suffices, and `meta.lastUpdated` can show that an earlier one does. A member of a `Group` needs a later complete export of that `Group`, or an increment with `--allow-gap`, and [must still have been a member then](group-membership.md). A patient from outside the regular exports needs a later complete one.
- **The operator's word** replaces a manifest. An export without a time is as new as those imported before it. `--empty-type` holds for later patients too, until an export has the type again.

The error names no source, because the token may lack the right to read the `Patient`.

**Format.** The source's state and each run have the new field `Evidence`, and a `Patient` has three more marks for each source, 48 bytes. Release 0.6.0 keeps the marks and drops the field, which is then derived from its periods. Those do not show a gap that `--allow-gap` has accepted.

**Test.** `TestNoSequenceOfExportsGivesAFalseEmptyAnswer` draws requests to a server whose history it knows, with kills and undos. The first design fails 21 of its first 60 seeds. This one passes 800 seeds from 7001000. `TestRegularExportsAnswerForEveryPatient` checks that regular use needs no flag.

| Option | Why not |
|---|---|
| Each `Patient` names its sources' types. | A new type, and the undo of one, would rewrite every `Patient`. |
| One record has the types of all sources. | A hospital that exports allergies would vouch for the patients of one that does not. |
| Mark the lists of the other types. | That takes up to 69 writes for each patient. |
| Open a gap for each patient who is new in an export without the type. | A source with one export for each type would have conflicts and marks every night. Only a `Group`'s new members get one, because increments never supply their history. |
| Refuse every empty list of a type that ends before the Patients. | That is always so if the export of Patients runs last. |
| Take a patient for a member if a complete export of the `Group` has not removed it. | Seed 7000404: that export removes nobody whom a newer increment has stated. |
| Refuse creates too. | A cluster whose clients keep a type could never begin a list. |

**Cost.** A search of a list without entries takes one more read for each of the patient's sources. All of a source's patients share that record, so such searches fail while its group is unavailable or the record is lost. The time was not measured.
If clients or a source without Patients keep a type, an operator must run `import --empty-type` once for each source of Patients.
An accepted gap, or a warning in an increment without a file of the type, fails all empty lists of that type until a complete export. So does the upgrade, for a type of which the source has had no resource.

**Limits.** A `Patient` that only clients have written names no source, and needs no proof. The record interfaces answer "not found" for an absent list, which is no statement about the patient.
