# The packaged unit kept a gateway from installing its renewed certificate

- **ID:** 0.6 reports-5. **Status:** fixed.
- **Found by:** a model-run tester who followed up earlier reports.
- **Symptom:** The gateway logged "chown: operation not permitted", and kept its old certificate.
- **Cause:** The replacement of a file always called `fchown`, which the unit's filter denies.
- **Fix:** It changes only an owner that differs. No other code calls `chown`.
- **Test:** `TestEqualOwnerNeedsNoChown` in internal/atomicfile. `TestRarePathsWorkUnderThePackagedUnitsRestrictions` in test/e2e runs all daemons under seccomp and Landlock rules that imitate the unit:
  renewals, a revocation, an archive's start and restart, and a refill. It does not imitate the unit's namespaces.
- **Cost:** One `fstat` for each replacement.
