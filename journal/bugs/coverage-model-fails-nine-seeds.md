# The model of coverage fails 9 of 1,000 seeds

- **ID:** coverage-seeds. **Status:** open. **Found by:** `TestNoSequenceOfExportsGivesAShortCompleteList -first-seed 1000 -seeds 1000`.
- **Symptom:** A list reads as complete, and lacks an allergy that the model expects. No seed is diagnosed, so each may be an error of the rule or of the model.

| Seeds | What their histories share |
|---|---|
| 1020, 1411, 1638 | A source without a stated request has exported only Patients, and then an increment with allergies. |
| 1314, 1525 | The source's first export of allergies has `_until`. |
| 1975, 1995 | A search for food, or an export with a filter after one without. |
| 1295, 1533 | An undo, or a late increment. |

- **Attempts and test:** The seeds are the only test. Run one with `-first-seed N -seeds 1`.
