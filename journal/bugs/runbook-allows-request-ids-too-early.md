# The runbook allowed request IDs while gateways of release 0.3.0 still ignored them

- **ID:** upgrade9-1. **Promises:** U1. **Status:** fixed.
- **Found by:** a model-run tester of the upgrade.
- **Symptom:** After step 2, a repeated PUT with a request ID got 204 and erased a later write.
- **Cause:** The runbook allowed every new feature after the servers' upgrade, but the gateways follow in step 4.
- **Fix:** It allows those of the HTTP API only after step 4.
- **Test:** None: the fault was in the manual, and the released gateway cannot change.
- **Cost:** None known.
- **Failed attempts:** None.
