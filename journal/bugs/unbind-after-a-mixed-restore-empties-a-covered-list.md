# An unbind after a partial restore empties another patient's list, which stays complete

- **ID:** restored-swap. **Status:** open. **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart -first-seed 33205097 -seeds 1`.
- **Symptom:** Two patients were unbound, and an import that swapped their charts was killed after it had written the lists. The cluster lost the source's state and some shards, which a restore
  took from before the unbind. `--keep-stored` followed, and then an unbind of the chart's former patient. That removed the new patient's allergies, kept its `Patient`, and left the empty list complete.
- **Cause (inferred):** The ledger has shards of two times, so it binds both patients to the chart. The new patient's log of coverage survives its unbind, and so still has the grant of the first import.
- **Rule that would fix it:** An unbind revokes the patient's coverage, and a binding that a lost run has changed has none.
- **Attempts and test:** No attempt. The seed is the only test, and a change of the model can shift its schedule.
