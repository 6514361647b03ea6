# A chart that keeps an edited Patient

**Problem.** The FHIR API takes an empty list for a true one if its chart has a `Patient`, so import removes a `Patient` before its lists. An edited one cannot be removed, and the emptied lists then read as "no allergies" ([s1client-4](bugs/edited-patient-outlasts-its-allergies.md)).

**Rule.** A list that has lost all of a source's resources has an `out-of-date` conflict, and so a mark, while the chart keeps a `Patient` that the source has removed, or may have: a redacted version and an unordered deletion count too. The mark is part of the write that removes the entries. The `Patient`'s ledger is stored first, so a later or repeated command reaches the same result.

| Option | Why not |
|---|---|
| The reader fails beside a marked `Patient`. | `--keep-stored` ends that mark, and the lists would read as empty again. |
| Import deletes the emptied list, which the `Patient` names. | The record interfaces would answer "not found", a client's members of the Bundle would be lost, and no conflict would tell the operator. |
| Import keeps the entries. | After an unbinding, they may be another person's. |

**Cost.** A merge of a list without the source's resources reads the chart's `Patient`, and if a client has edited that, one record of the ledger. A dry run reads the Patients that it may remove twice. If the patient returns without resources of a type, that list's conflict ends one import later, because Patients are merged last.

The reader [covers the other charts](lists-without-imported-entries.md) that stay known.
