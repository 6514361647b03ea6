# A revocation that began in an outage spared a postdated certificate

- **ID:** keys5-1, keys5-2, keys5-5. **Promises:** K5, M6, U1. **Status:** fixed.
- **Found by:** a model-run tester of [the fix for fast clocks](bug-revocation-under-a-fast-clock.md).
- **Symptom:** After a revocation under a fast clock, `cert revoke` and `cluster quarantine` from a restored directory exited with 0, and the workstation still wrote. Hosts of release 0.3.0 also refused every site that was revoked and readmitted later.
- **Cause:** The command revoked again only if its own push showed a later cutoff: not for an equal one, and not at the end of a quarantine. Each later site entry had the future cutoff.
- **Fix:** While the list has a future cutoff, both commands revoke again after the servers have answered, unless they knew the whole list before. A site's future cutoff is a separate entry, which release 0.3.0 ignores.
- **Test:** `TestRevocationWithoutAnswersFollowsAnEqualCutoff`, `TestCompletionOfARevocationCoversAPostdatedWorkstation` and `TestPreviousReleaseSeesNoFutureCutoffOfAnotherSite` in internal/admin/provision. The three reproductions and their controls pass.
- **Cost:** None known.
- **Failed attempts:** None.
