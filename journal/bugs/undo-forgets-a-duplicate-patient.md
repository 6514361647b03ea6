# An undo forgets a duplicate patient, whose chart then reads as complete

- **ID:** undone-duplicate. **Status:** open. **Found by:** `TestNoSequenceOfExportsGivesAShortCompleteList -first-seed 5000 -seeds 600`, which fails seed 5336. Its other failure, seed 5223, is vacated-list.
- **Symptom:** A `same_as` patient was bound by a first export, selected by later ones, and left the `Group` before its allergy was exported. After the undo of the first export, the chart's list is complete without that allergy.
- **Cause:** An undo keeps a binding only if a later run has a ledger row of the patient. A duplicate's `Patient` is not stored, so it has no row. Its verdict goes with its binding.
- **Rule that would fix it:** A binding also stays if its log of coverage has an entry of a later run that was not undone.
- **Test:** Only the seed.
