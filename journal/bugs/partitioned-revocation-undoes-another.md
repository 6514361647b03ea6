# A revocation that reached three servers undid one that seven servers of release 0.3.0 held

- **ID:** tools4-9. **Promises:** K3, K5. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools and runbooks.
- **Symptom:** After a partitioned `cert revoke` from a restored directory, a workstation that had been revoked earlier read again.
- **Cause:** The command raised the list's version after b+1 active answers, which need not include a holder of the earlier list.
- **Fix:** That special case is deleted. The list gets its full version only after n-q+b+1 members of every group have shown their lists.
- **Test:** `TestMinorityOfServersRaisesNoListVersion` in internal/admin/provision; mutation `minority-raises-the-version`. The reproduction and its control pass.
- **Cost:** With fewer answers, the version [rises only by 1](staged-list-fails-on-the-previous-release.md). Servers of release 0.3.0 can still replace a list that no write quorum had confirmed.
- **Failed attempts:** None.
