# A restored directory left a removed site's workstations valid

- **ID:** 0.6 listed-15. **Promises:** M10.
- **Found by:** a review of [permanent revocation](../permanent-revocation.md#removed-sites).
- **Symptom:** If the administrator's directory was restored from a backup that had none of a site's workstations, `cluster apply` removed the site's
  servers, and those workstations still read and wrote.
- **Cause:** A site with no known certificate but those of its servers was not revoked, and a directory cannot tell that it was restored.
- **Fix:** The removal of such a site revokes all its certificates so far except those of servers, so the site can still return.
- **Tests:** `TestRemovalRevokesWorkstationsThatARestoredDirectoryLacks` in internal/admin/provision, and `TestClientsEntrySparesServersAndLaterCertificates` in internal/cluster/revocation.
- **Cost:** One entry in the revocation list, which earlier releases pass on but do not enforce. The removal then needs a write quorum for that list.
- **Limit:** A certificate that is not valid yet at the removal, because its issuer's clock was over an hour ahead, is not covered.
- **Failed attempts:** None was built. Revoking the whole site would keep it from returning. A record of each site's first client on the servers would miss the certificates of earlier releases.
