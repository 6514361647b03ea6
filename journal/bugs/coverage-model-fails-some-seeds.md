# The model of coverage fails 6 of 1,000 seeds

- **ID:** coverage-seeds. **Status:** open. **Found by:** `TestNoSequenceOfExportsGivesAShortCompleteList -first-seed 1000 -seeds 1000`.
- **Symptom:** A list reads as complete, and lacks an allergy that the model expects. None of these seeds is diagnosed, so each may be an error of the rule or of the model.
  In the first two rows, the export may have no file of allergies, which import then cannot know to be among its types.

| Seeds | What their histories share |
|---|---|
| 1020, 1411, 1638 | A source without a stated request has exported only Patients, and then an increment with allergies. |
| 1995 | An export with a filter and `--allow-gap` follows one without a filter. |
| 1295, 1533 | An undo, or a late increment. |

- **Attempts and test:** Seeds 1314, 1525 and 1975 pass since a type's first export needs a later one if it has `_until`. The seeds are the only test. Run one with `-first-seed N -seeds 1`.
