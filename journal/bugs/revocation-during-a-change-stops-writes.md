# A revocation during a membership change stopped writes permanently

- **ID:** 0.6 cluster-1. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Two sites were revoked while a third, revoked server was being replaced. The new member never got a floor, and no command could end the change.
- **Cause:** `cert revoke` counted only the current groups. A new member needs a write quorum of the previous one.
- **Fix:** The check covers the previous groups too.
- **Test:** `TestRevocationKeepsTheWriteQuorumsOfAnUnfinishedChange`
- **Cost:** Such a revocation waits for the end of the change, or uses `--serial`, even if the floors are set already.
