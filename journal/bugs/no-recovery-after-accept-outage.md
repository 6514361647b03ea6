# A cluster cannot be recovered after `cert revoke --accept-outage`

- **ID:** 0.6 cluster-9. **Promises:** recovery of a group after that command. **Status:** open.
- **Found by:** a model-run tester of cluster operations.
- **Symptom:** After three of 13 sites were revoked, `recover` and `cluster apply` failed with `no write quorum`, and replacements with the same IDs
  were refused as revoked.
- **Cause:** Every new map needs a write quorum of the current one, and the revocation is permanent.
- **Fix:** None. The refusal, the flag's help and the runbooks name the way out, which is to export and to restore into a new cluster.
- **Test:** `TestKnownBugGroupWithoutAWriteQuorumCannotDropRevokedMembers` in internal/admin/provision.
- **Cost:** None.
- **Failed attempts:** None was built. A map that is signed without that quorum skips the fence. The revoked members, which may be breached, could
  then still answer a client that has the old map and has missed the revocation. A safe recovery needs a fence of its own, and a simulation of it.
