# Another person's resources entered a chart before `other-person` was reported

- **ID:** KB15, first part. **Promises:** I7. **Status:** fixed.
- **Found by:** the limits in import-fails-closed.md.
- **Symptom:** With a wrong map, the allergies were already in the wrong chart when the import exited with 6.
- **Cause:** Each list was merged independently of the Patient list.
- **Fix:** The Patient lists are merged first. While one has `other-person` or `patient-replaced`, the source's changes in that chart
  are `withheld` conflicts. The run that resolves it merges them.
- **Test:** `TestOtherPersonsResourcesAreWithheld` in internal/admin/fhirimport; mutation `disputed-chart-takes-resources`.
- **Cost:** An export with Patients writes each ledger record in two batches. A source without Patients gives no evidence, and is not covered.
- **Failed attempts:** None.
