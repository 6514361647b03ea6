# Emptied servers confirmed the map of a directory from before `cluster activate`

- **ID:** agents3-7. **Promises:** K11, M8. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for repair agents and the operator's tools.
- **Symptom:** With five empty disks and the other servers down, `bundle client` exited with 0 and omitted the active key.
- **Cause:** The command took the directory's own epoch 0 as proof that the cluster had never been activated.
- **Fix:** In epoch 0, `cluster inventory`, `bundle client` and `bundle gateway` need the answer of every member. The exemption of `bundle` is deleted.
- **Test:** `TestEmptiedServersConfirmNoUnactivatedMap` and `TestUnactivatedDirectoryBundlesNoOutdatedSecrets` in internal/admin/provision; mutation `quorum-confirms-an-unactivated-map`. The unchanged reproduction and its control pass.
- **Cost:** Bundles with secrets can no longer be made before the servers run; the manual makes them after the activation. A cluster that has lost every disk still answers like a new one.
- **Failed attempts:** The first fix made the confirmation stricter, but `bundle` never reached it.
