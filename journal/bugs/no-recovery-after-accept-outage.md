# A cluster could not be recovered after `cert revoke --accept-outage`

- **ID:** 0.6 cluster-9. **Promises:** recovery of a group after that command.
- **Found by:** a model-run tester of cluster operations.
- **Symptom:** After three of 13 sites were revoked, `recover` and `cluster apply` failed with `no write quorum`, and replacements with the same IDs
  were refused as revoked.
- **Cause:** Every new map needs a write quorum of the current one, and the revocation is permanent.
- **Fix:** `cluster apply --stopped` [counts the revoked servers toward the fence](../stopped-members.md), once the administrator states that they are off.
- **Tests:** `TestChangeReplacesStoppedMembersOfAGroupWithoutAWriteQuorum` and the others in internal/harness/simulation/stopped_members_test.go;
  `TestGroupWithoutAWriteQuorumDropsItsStoppedMembers` in internal/admin/provision.
- **Cost:** One entry in the revocation list for each such server. Servers that cannot be switched off still need a move to a new cluster.
- **Failed attempts:** See the rule's file.
