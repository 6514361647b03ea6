# One failed read kept `restore` from suspending a cluster without values

- **ID:** recovery-lead-3, tools4-11. **Promises:** B3, X6. **Status:** fixed.
- **Found by:** reading, and a model-run tester of the operator's tools.
- **Symptom:** Clients of a new cluster with a tombstone could read "not found" during its restore.
- **Cause:** The search for a value took any error for one.
- **Fix:** Restore fails before it writes, unless it has found a value, readable or not.
- **Test:** `TestFailedReadIsNoEvidenceOfAValue` in internal/admin/backup; mutation `failed-read-counts-as-a-value`.
- **Cost:** None known.
- **Failed attempts:** None.
