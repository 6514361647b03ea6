# A fork with two new value keys could not be reconciled

- **ID:** s1ops-4. **Promises:** M9. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Two copies of the administrator's directory each added and activated a key at once. `reconcile` failed in both, and so did all writes.
- **Cause:** `reconcile` needs both keys in one secrets file, and no command merged two files.
- **Fix:** `reconcile --other-secrets FILE` merges the keys as a host merges published ones, and the error names that flag.
- **Test:** `TestReconcileTakesTheValueKeysOfTheOtherCopy` in internal/admin/provision.
- **Cost:** One flag. The merged file must then reach the clients.
- **Failed attempts:** None.
