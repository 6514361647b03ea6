# `reconcile` suspended a serving cluster, and then waited for former addresses

- **ID:** tools1-7. **Promises:** M9, F5. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a fork in which one map moved three servers, every run failed and no server became active.
- **Cause:** It fenced the other membership at that map's addresses.
- **Fix:** It uses the addresses of the new map.
- **Test:** `TestReconcileFencesMovedServersAtTheirNewAddresses` in internal/harness/simulation; mutation `reconcile-uses-former-addresses`. The reproduction on real processes and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
