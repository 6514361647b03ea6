# The release check of `recover` skipped dry runs and former members

- **ID:** recovery8-3. **Promises:** T6. **Status:** fixed.
- **Found by:** a model-run tester of recovery.
- **Symptom:** Beside a member of release 0.3.0, a dry run succeeded and the real run refused. A former member of that release, which protects no returned disk, passed both.
- **Cause:** `requireGeneration` returned early in a dry run, and `checkReleases` looked only at members.
- **Fix:** Both runs check every server that takes part.
- **Test:** `TestDryRunRefusesAMemberOfThePreviousRelease` and `TestLossyRecoveryRefusesAFormerMemberOfThePreviousRelease` in internal/harness/simulation.
- **Cost:** A former member must also be upgraded or ignored.
- **Failed attempts:** None.
