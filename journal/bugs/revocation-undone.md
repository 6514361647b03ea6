# A list from an old admin directory undid a confirmed revocation on every server

- **ID:** network-3, tools1-11. **Promises:** K3, K5, M8. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** After a restore and two `cert revoke` without a network, a revoked workstation read and wrote again.
- **Cause:** A list with a higher version replaced the current one, whatever it contained. Two lists of one version never converged.
- **Fix:** Every host keeps the union, as the signed documents that contribute to it. A version is the sum of the entries' hashes, so different lists have different versions and the existing exchanges converge. The administrator's next `cert` or `bundle` command signs the union as one document.
- **Test:** `TestListOfAnOldDirectoryUndoesNoRevocation` and `TestServerKeepsTheUnionOfForkedLists` in internal/admin/provision, `TestExchangesConvergeOnTheUnionOfForkedLists` in internal/cluster; mutations `server-replaces-revocations` and `count-revocation-versions`. The reproduction and its control pass.
- **Cost:** Versions are large numbers. Release 0.3.0 [keeps only the newest document](merged-revocation-list-blocks-a-rollback.md) of a union, which exists only between a fork and the next successful `cert revoke`.
- **Failed attempts:** Refusing a list that lacks an entry was rejected: a server with an empty disk could receive the forked list first, and would then refuse the confirmed one.
