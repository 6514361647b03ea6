# A revocation that began in an outage spared a postdated certificate

- **ID:** keys5-1, keys5-2, keys5-5, keys6-2, keys6-3, keys6-6. **Promises:** K5, M6, U1. **Status:** fixed.
- **Found by:** two model-run testers of [the fix for fast clocks](revocation-under-a-fast-clock.md).
- **Symptom:** After a revocation under a fast clock, `cert revoke` and `cluster quarantine` from a restored directory exited with 0, and the workstation still wrote. Hosts of release 0.3.0 also refused every site that was revoked and readmitted later.
- **Cause:** A certificate is dated 1 s after the cutoff of its ID or site. A command that chose its own cutoff without the servers' lists could precede that. Each later site entry had the future cutoff.
- **Fix:** A command exits with 0 only if it chose its cutoff after n-q+b+1 members of every group, or all servers, had shown their lists. Those include every confirmed cutoff, and the new one follows them all, whatever the clock shows. So the rule covers short and long postdating.
  Until then the command signs again when the servers answer, and prints what it revokes. A quarantine never repeats such a final revocation. A site's future cutoff is a separate entry, which release 0.3.0 ignores.
- **Test:** `TestRevocationWithoutAnswersFollowsAnEqualCutoff`, `TestRevocationFollowsTheCutoffsOfLateAnswers`, `TestCompletionOfARevocationCoversAPostdatedWorkstation`, `TestCompletionOfARevocationSparesLaterCertificates`
  and `TestPreviousReleaseSeesNoFutureCutoffOfAnotherSite` in internal/admin/provision; mutations `late-cutoff-is-ignored` and `quarantine-accepts-any-cutoff`. The six reproductions and their controls pass.
- **Cost:** Up to two more sends of the list. The rule cannot cover [a time that no server knows](restored-directory-spares-a-future-certificate.md).
- **Failed attempts:** The first fix signed once more while the list had a future cutoff. It spent that repetition on a send without answers (keys6-2), missed a cutoff that passed meanwhile (keys6-3), and silently revoked rebuilt hosts at the end of a quarantine (keys6-6).
  Undoing the long postdating would not suffice: keys6-3 needs only the short one.
