# The plan did not say that clients need the map after all servers are replaced

- **ID:** admin-18. **Promises:** M2. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** An idle workstation reached no server afterwards.
- **Cause:** The plan counted removed servers as ones that keep their addresses.
- **Fix:** It counts only the servers that stay, and so gives the step that copies the map. A client has no other source once every address that it knows is gone.
- **Test:** `TestPlanSaysThatClientsNeedTheMapIfAllServersAreReplaced` in internal/admin/membership. The reproduction on real processes and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
