# Revert joined a Patient with another person's lists

- **ID:** revert-of-a-chart. **Status:** fixed.
- **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart`, once it ran `revert`.
- **Symptom:** A thief empties a chart, a client registers another person there, and revert returns the first one's allergies (seed 7200042).
  A thief replaces a chart's person and allergies, and revert returns the `Patient` before the list (7200072).
  A thief deletes a `Patient`, an `unbind` empties its lists and is killed, and revert returns that patient without allergies (7200090).
- **Cause:** Revert compared no persons, and knew only the departures that import had finished.
- **Fix and cost:** See [the rule](../revert-of-a-chart.md).
- **Test:** Those seeds are among `failedSeeds`.
