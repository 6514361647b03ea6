# An agent of release 0.3.0 does not spread the second revocation of an outage

- **ID:** keys6-5. **Promises:** K6, U1. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for revocations.
- **Symptom:** With six of ten servers down, two `cert revoke` commands exited with 1. After the servers' return, the second host read until the administrator's next command.
- **Cause:** Both staged lists have the same version, and a host of release 0.3.0 compares only that.
- **Why 0.4.0 kept it:** Such a host replaces its list with any of a higher version. The second list needs the published version plus 2, which would replace a confirmed list that a restored directory has missed.
  The command cannot see that list during the outage. [That loss](partitioned-revocation-undoes-another.md) is worse, so its fix stays.
- **Cost:** None known.
- **Failed attempts:** A higher version for each staged list was rejected on paper, for that reason.
- **Fix:** Programs before 0.4.0 no longer connect. All remaining hosts merge lists, so staging is deleted, and every revocation raises the version. `TestEachRevocationOfAnOutageRaisesTheVersion` is the former expected failure.
