# A change that stops after its closing epoch leaves a removed site unrevoked

- **ID:** s3erase-2. **Promise:** M10. **Status:** fixed; release 0.6.0 has it too. It remains of [resumed-removal](resumed-change-leaves-a-removed-site-unrevoked.md).
- **Found by:** a model-run tester of erasure and the administrator's commands.
- **Symptom:** The administrator's disk fills after the closing epoch, and `cluster apply` asks to be run again. In another copy of the directory, that run exits with 0, and the removed site's workstation still reads.
  A quarantine that finishes such a change names the site only once, in an error that wrongly says that records are not re-replicated. Its repetition exits with 0.
- **Cause:** The revocation follows the closing epoch. `PlanSiteRemoval` finds a dropped site only in an unfinished change, or in the first directory's `removed-sites.json`.
- **Fix:** `cluster apply` revokes the site's clients, and confirms that with a write quorum of every group, before it signs the closing epoch. Until then the map names the site, so another directory asks for the choice.
  `removed-sites.json` has the additional field `permanent_sites`, because a resumed command no longer finds valid clients there.
- **Test:** `TestChangeStaysUnfinishedUntilItsClosingIsPrepared` in internal/harness/simulation, and `TestRemovedSitesClientsAreRevokedBeforeItsServers` in internal/admin/provision.
- **Cost:** One more entry in the revocation list for each removed site, and one more exchange with all servers. After an undo between that revocation and the closing epoch, the site's clients need new certificates.
- **Fix for the site's name and servers:** They are still revoked after the closing epoch. Revoked earlier, those servers would not get that epoch.
  So the closing map has `sites_to_revoke`, and a directory without the saved decision asks for the choice until the site is revoked. It does not revoke by itself, because a later `--keep-clients` changes no map.
  The field needs a finished upgrade to 0.8.0. The test is `TestChangeResumedAfterItsClosingEpochNeedsAChoiceForTheRemovedSite`.
