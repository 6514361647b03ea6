# A list without imported entries needs a source that has its patient

**Problem.** Import removes a patient's entries when its source drops the patient. That says nothing about the patient's allergies, so the `Patient` goes first, and the patient is unknown.
But a client's `Patient`, a client's allergy, a withheld removal or a `Group`'s export without Patients each kept the patient known ([the bugs](bugs/emptied-list-of-a-known-patient.md)).

**The first design was wrong.** The reader took any entry for proof, and left it to the writer to [mark](removed-patients.md) the one case that it knew. A writer cannot see an entry that a client adds later.

**Rule.** Only an imported resource proves a list. Any other list needs its chart's `Patient`, and `PatientEvidence.CheckList` decides:

- The sources of the `Patient` must have [covered the type](exported-types.md), whatever entries clients have added.
- If import has ever merged into the list, a source must still state the patient. The `Patient` list has its entry and no mark, and a `Group`'s members are known as of the type's last complete export.

The first condition also applies to [any search without a match](bugs/one-imported-entry-proved-a-search.md). A resource that a read finds needs no proof. A patient that only clients keep has no source and no merged list, so nothing applies. A blind write erases a list's provenance, and so hands the list over to the clients.

**A missing list** stays an error when import stores a value under its key. That write sets `HasMissingEntries` if any source's ledger has a resource that the value lacks, and each later write checks again.
The flag is a mark with the name `\xfemissing-entries`, which every release keeps and a blind write erases. It is no conflict: for the record interfaces, a client's deletion is an edit that stays.

| Option | Why not |
|---|---|
| Mark every list that loses its patient. | Each departure would need a resolution, and an unknown patient would be an incomplete one. |
| Every source that has had entries must still state the patient. | The undo of a second source, or the unbinding of a wrong patient, would leave a correct chart unreadable. A chart in which another source vouches is as if the first had never been imported. |
| Require known members for every empty list of a `Group`. | No export of a single type would prove anything. A list that never had an entry has [a weaker condition](group-membership.md). |
| Fail every empty list beside a marked `Patient`. | One conflict about a phone number would make the whole chart unreadable. |

**Cost.** A search of a list with only clients' entries takes the reads of an empty one: the `Patient`, its sources' states and the list again. In a cluster with several sources, import reads the `Patient` before it creates a list. Neither time was measured.
If clients keep the `Patient` and a source without Patients removes a list's last entry, searches fail until somebody stores the list. So do those of a clients' list after the undo of the chart's only source.

**What failed.** The reader first repeated its reads until the list's version was stable, as for an empty list. A list that clients kept editing was then never served. It now repeats them only after a write of import.
The model then failed 3 of 150 seeds. A `Patient` that follows its redaction now counts as a new arrival and gets a returning patient's gaps, and an older export of a `Group` no longer moves an arrival back.

**Limits.** An imported entry that an operator has kept after its patient's removal still proves its list. Outside a `Group`, a complete export of one type is believed, even if the server hides patients.

**Test.** `TestNoDepartureFromAGroupGivesAFalseEmptyAnswer` adds departures, redactions and clients' entries to the model of [exported types](exported-types.md).
