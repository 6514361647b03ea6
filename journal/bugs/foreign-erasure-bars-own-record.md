# An unrelated cluster's erasure barred a record that is no FHIR list

- **ID:** s3ops-7. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** The restore of an unrelated backup listed its erasure of patient 42, although this cluster had `Patient/42/note`. This cluster's own backup then skipped that record with exit code 0.
- **Cause:** The guard read only the chart's lists, while the erasure covers every key under its prefix.
- **Fix:** The guard uses the erasure's search, and counts deleted records too. A restore names each own value that it skips for an erasure which only another cluster has finished, and exits with 1.
- **Test:** `TestUnrelatedClustersErasureBarsNoOwnKeyOfAChart` and `TestRestoreNamesAnOwnValueThatAnUnadoptedErasureSkips` in internal/admin/fhirimport.
- **Cost:** The first restore from an unrelated cluster with an erased patient scans the target once.
- **Failed attempts:** None.
