# A server whose ID is commented out is removed

- **ID:** gateway-16. **Promises:** L8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** `cluster apply` accepted the line `#s11,site-11,ADDRESS`, and removed s11.
- **Cause:** The check parsed the line with its `#`, which made the ID invalid.
- **Fix:** It strips the `#` first.
- **Test:** The case `line 2 describes server "c"` in internal/admin/inventory. Each reproduction and its control pass on real processes.
- **Cost:** An inventory that keeps a retired server as a comment must lose that line.
- **Failed attempts:** None.
