# Another cluster's backup erased this cluster's own patient

- **ID:** s2ops-15. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After the mistaken restore of that backup, or of one key of it, imports and restores skipped the own patient with the same ID for good.
- **Cause:** Restore merged the other cluster's whole list of erasures before any check.
- **Fix:** A restore of selected records only skips that cluster's erased records. A whole one is refused if it would add erasures to a cluster that has had a recovery, or has another value under a target. Neither holds once the log was copied, or a whole restore of that cluster has begun.
- **Test:** `TestUnrelatedClustersErasureBarsNoOwnPatient`.
- **Cost:** That first restore reads the lists of each erased chart. `erasures.json` has one more optional field.
