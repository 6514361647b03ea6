# Three emptied servers let `cert revoke` undo revocations on servers of release 0.3.0

- **ID:** agents3-1. **Promises:** K3, K5, M8, U1. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for repair agents and the operator's tools.
- **Symptom:** A revocation from a restored directory first reached only three servers with empty disks, and exited with 0. A workstation that had been revoked earlier wrote again.
- **Cause:** The command raised the list's version after more than b answers, and counted those of servers that had lost their lists.
- **Fix:** An empty server's answer does not count. A [later fix](partitioned-revocation-undoes-another.md) deleted the threshold of b+1.
- **Test:** `TestEmptiedServersRaiseNoListVersion` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** Servers of release 0.3.0 get no revocation while fewer than n-q+b+1 members of some group answer.
- **Failed attempts:** None.
