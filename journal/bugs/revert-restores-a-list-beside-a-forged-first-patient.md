# A revert restored a list beside a thief's first Patient

- **ID:** forged-first-patient. **Status:** fixed. **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart -first-seed 33304209 -seeds 1`.
- **Symptom:** A killed import had written a chart's allergies, but not its `Patient`. A thief replaced the allergies, and stored a `Patient` with blind writes. `revert` restored the allergies, and kept that `Patient` as a conflict.
- **Cause:** A list was a conflict only if an earlier `Patient` contradicted the remaining one. This chart had none.
- **Fix:** Beside a `Patient` that is a conflict, a list needs an earlier `Patient` that agrees with it.
- **Test:** The seed runs by default.
