# A later `recover` preferred a dropped version to the write that had followed it

- **ID:** tools4-4. **Promises:** T6, B3. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Three old directories without manifests outvoted four active servers.
- **Cause:** After a recovery, a higher version may be the older value.
- **Fix:** After an earlier recovery, a version that needs the votes of incomplete members leaves the record undecided if any member has only a lower one.
- **Test:** `TestLaterRecoveryPrefersNoDroppedVersionToASurvivingWrite` in internal/harness/simulation; mutation `later-recovery-selects-a-dropped-version`. The find's reproduction and its control pass.
- **Cost:** A second recovery from damaged or old disks leaves more records undecided.
- **Failed attempts:** None.
