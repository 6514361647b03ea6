# `status` did not replace a damaged map of epoch 1

- **ID:** agents3-8. **Promises:** the certificate runbook's remedy. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for repair agents and the operator's tools.
- **Symptom:** `cert revoke` refused a truncated `admin/state/cluster.map` and prescribed `status`, after which it refused again.
- **Cause:** The store wrote its files only on a change, and `map_file` already had the servers' map.
- **Fix:** `status` rewrites a damaged file once more than b servers have answered.
- **Test:** `TestStatusReplacesADamagedMapOfTheFirstEpoch` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
