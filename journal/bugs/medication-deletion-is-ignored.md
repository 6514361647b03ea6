# The deletion of a Medication was ignored

- **ID:** import-32. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** It stayed in the lists, with exit code 0.
- **Cause:** The plan skipped such deletions.
- **Fix:** It leaves its own record and the lists. A prescription that then names no drug is a `missing-medication` conflict.
- **Test:** `TestDeletedMedicationLeavesItsLists` in internal/admin/fhirimport; mutation `medication-deletion-is-ignored`. The find's reproduction and its
  control pass.
- **Cost:** Each copy counts toward `--max-removals`.
- **Failed attempts:** None.
