# A revert returns a Patient beside the restored lists of the chart's former person

- **ID:** reverted-swap. **Status:** open. **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart -first-seed 44000837 -seeds 1`, the only failure in about 3,500 new seeds.
- **Symptom:** Import swapped two charts, and a thief deleted one `Patient`. The cluster lost that chart's list and part of the ledger, and a restore returned the former person's list. `revert` then restored the later person's `Patient`.
- **Cause (inferred):** Restore sees no other person in a chart whose `Patient` is deleted. Revert checks only whether import has removed entries since the version that it restores, not whether a restore has replaced them.
- **Rule that would fix it:** A revert returns no `Patient` to a chart with a list whose reassignment time precedes that of the `Patient`.
- **Test:** Only the seed.
