# A restored member joined another person's surviving Patient

- **ID:** restored-member. **Promise:** I15. **Status:** fixed.
- **Found by:** a model-run developer, who ran the fix of [erasure-model-3](restored-binding-admits-entries-to-another-persons-chart.md) on real processes.
- **Symptom:** After the backup, 60 charts get other persons, and one of two groups loses its disks. After the restore, the former source's import put its patients beside the new ones in 5 and in 9 charts of two runs, without a conflict or a mark.
- **Cause:** The new person's `Patient` had survived, and the chart's shard came from the backup. `checkMember` ignored every imported entry of that record for a known patient, because "each other source has had its own check". The restored shard had never seen that check.
- **Fix:** It ignores an entry only if the chart has admitted the very patient that the entry's `fullUrl` names.
- **Test:** `TestRestoredBindingAddsNothingBesideAnotherPersonsPatient`.
- **Limit:** A patient without a `Patient` has nothing to compare; see [listed-2](import-cannot-tell-some-persons-apart.md).
