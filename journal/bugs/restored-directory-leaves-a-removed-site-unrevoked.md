# A restored directory leaves a removed site's workstations valid

- **ID:** 0.6 listed-15. **Promises:** a removed site loses its access. **Status:** open.
- **Found by:** a review of [permanent revocation](../permanent-revocation.md#removed-sites).
- **Symptom:** If the administrator's directory was restored from a backup that has none of a site's workstations, `cluster apply` removes the site's
  servers, and those workstations still read and write. The command prints how to revoke the site.
- **Cause:** A site with no known certificate but those of its servers is not revoked, and a directory cannot tell that it was restored.
- **Fix:** None.
- **Test:** `TestKnownBugRestoredDirectoryLeavesARemovedSiteUnrevoked` in internal/admin/provision.
- **Cost:** None.
- **Failed attempts:** None was built. Revoking every removed site would keep a site whose only server was removed from ever returning under its name,
  which the manual allows. The alternative is a record of each issuance on the servers.
