# Emptied servers confirmed the map of a directory from before `cluster activate`

- **ID:** agents3-7. **Promises:** K11, M8. **Status:** partly fixed.
- **Found by:** a model-run tester of the fixes for repair agents and the operator's tools.
- **Symptom:** With five empty disks and the other servers down, `bundle client` exited with 0 and omitted the active key.
- **Cause:** The command took the directory's own epoch 0 as proof that the cluster had never been activated.
- **Fix:** In epoch 0, `cluster inventory` needs the answer of every member. `bundle` is not fixed: it needs no answer in epoch 0, so that bundles can be made before the servers run.
- **Test:** `TestEmptiedServersConfirmNoUnactivatedMap` in internal/admin/provision; mutation `quorum-confirms-an-unactivated-map`. `TestUnactivatedDirectoryBundlesNoOutdatedSecrets` is an expected failure. The reproduction still fails, and its control passes.
- **Cost:** Before the activation, one stopped server blocks `cluster inventory`. A cluster that has lost every disk still answers like a new one.
- **Failed attempts:** The stricter confirmation did not fix `bundle`, which never reaches it. A directory of epoch 0 cannot tell stopped servers from ones that were never installed, so a complete fix must forbid client bundles until every server runs.
