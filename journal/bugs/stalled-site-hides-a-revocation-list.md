# One stalled site hides the revocation list from a restored directory

- **ID:** s4gate-4. **Promises:** K5. **Status:** fixed. No release has it.
- **Found by:** a model-run tester of erasure, revocation and moves, on real processes.
- **Symptom:** The nearest site had four servers, and lost its packets above 5,000 bytes. In a directory that had missed a revocation, 4 of 4 runs of `cert renew` certified the revoked ID, although nine servers answered. Release 0.6.0 refused.
- **Cause:** The `Publisher`'s [gate](../list-downloads.md) admits one download, and b more after a second. One site can take all those, and `RefreshState` ends after 2 s.
- **Fix:** The gate admits one download for each site, because b bounds the faulty sites of a group, not the faulty servers of the cluster.
- **Test:** `TestStalledSiteLeavesTimeForAnotherDownloadOfTheList` in internal/admin/provision.
- **Cost:** The other servers of a site wait for its stalled download, if they offer a newer list too.
