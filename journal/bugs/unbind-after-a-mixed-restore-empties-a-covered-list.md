# An unbind after a partial restore emptied another patient's list, which stayed complete

- **ID:** restored-swap. **Status:** fixed. **Found by:** `TestNoSequenceOfFaultsGivesAWrongChart -first-seed 33205097 -seeds 1`.
- **Symptom:** Two patients were unbound, and an import that swapped their charts was killed after it had written the lists. The cluster lost the source's state and some shards, which a restore
  took from before the unbind. `--keep-stored` followed, and then an unbind of the chart's former patient. That removed the new patient's allergies, kept its `Patient`, and left the empty list complete.
- **Cause:** The restored ledger blocked the new patient, and had that chart only among its former charts. A patient gave no verdict to those, and a blocked list without a verdict keeps its stored one.
- **Wrong guess:** That the patient's log of coverage must not survive an unbind. The list's verdict did not come from any log.
- **Fix:** The lists of a blocked patient's former charts are unknown.
- **Test:** The seed runs by default.
