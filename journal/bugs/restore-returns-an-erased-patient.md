# A restore kept or returned an erased patient

- **ID:** 0.6 restore-3, 0.6 user-18, 0.6 user-13, 0.6 core-5. **Status:** fixed. **Found by:** model-run testers of restore, of the manual and of the core, on real processes.
- **Symptom:** A patient who was erased during a move stayed in the new cluster or its history, which listed the erasure as finished (restore-3, user-18). A restore without `erasures.json` returned one without a word (user-13). With ten minutes between two clocks, a restore returned an erased value or skipped a later one (core-5).
- **Cause:** Restore merged another cluster's erasures without executing them, took a missing log for an empty one, and compared the clock of the export with that of the erasure.
- **Fix:** [An erasure is finished in each cluster by itself, and a backup's own list says what it follows](../erasure-digest.md#decisions). That page has the cost.
- **Tests:** `TestMoveToANewClusterRepeatsTheErasures`, `TestRestoreAdoptsAnotherClustersErasureUnlessTheTargetHasAnEdit`, `TestOnlyTheBackupsOwnListSaysWhetherItFollowsAnErasure`
