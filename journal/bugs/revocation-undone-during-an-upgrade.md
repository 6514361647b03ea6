# During an upgrade, one `cert revoke` undid the revocations on servers of release 0.3.0

- **ID:** tools2-2. **Promises:** K3, K5, M8, U1. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** A revocation from a restored directory began without a network and exited with 0. A workstation that had been revoked earlier wrote again.
- **Cause:** Those servers replace their list with any of a higher version, and the sum of hashes exceeds every counter.
- **Fix:** The command first stages the list under its previous version. It raises the version once it has merged the lists of n-q+b+1 members of every group.
- **Test:** `TestListThatIsSignedWithoutServersReplacesNoOther` in internal/admin/provision; mutation `staged-list-raises-its-version`. The reproduction and its control pass.
- **Cost:** A revocation that fewer servers answer is enforced by those that are upgraded, and reaches hosts of release 0.3.0 only after another `cert` or `bundle` command. Two later fixes cover [emptied servers](emptied-servers-undo-revocations.md) and [the spread of a staged list](staged-revocation-never-spreads.md). A [third](partitioned-revocation-undoes-another.md) deleted a lower threshold.
- **Failed attempts:** Offering the list to a server only after merging that server's own was rejected: every host's ordinary exchanges forward a list of a higher version.
