# A list kept an outdated Medication after every conflict was resolved

- **ID:** import-4. **Promises:** I4, I2. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A list that first referenced a Medication during its `unknown-order` conflict kept 10 mg, while the others got 2.5 mg.
- **Cause:** Each list had its own copy of the conflict, and a new list got none.
- **Fix:** Only the Medication's own record has that conflict, and its `--take-source` updates every list. Each import also compares the lists' rows
  with that record's, and reports a difference as `out-of-date`.
- **Test:** `TestResolutionOfAMedicationReachesEveryList` and `TestListThatDiffersFromItsMedicationIsAConflict` in internal/admin/fhirimport; mutations
  `taken-medication-skips-lists` and `stale-medication-is-not-found`. The find's reproduction and its control pass.
- **Cost:** An unordered Medication can no longer be resolved differently in each list.
- **Failed attempts:** Copying the conflict to new lists was rejected: an undo of the export would leave those copies open.
