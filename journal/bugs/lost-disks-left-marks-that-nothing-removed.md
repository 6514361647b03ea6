# Lost disks left marks that nothing removed

- **ID:** s2chart-14, s2chart-15. **Promises:** I20, I23. **Status:** fixed, apart from the rule's limit, which `TestKnownBugMarkOfALostMergeStaysInAnotherSourcesChart` shows. A scan of every list finds the marks of a lost merge (`TestMarkOfALostMergeEndsInAnotherSourcesChart`), but cannot attribute them if the linking patient's binding is lost too.
- **Found by:** a model-run tester of import, restore and erasure.
- **Symptom:** After the runbook for lost disks, up to a fifth of the lists got 409 without an open conflict. No import, unbind or restore changed that.
- **Cause:** The binding lacked the list's key in `MarkedKeys`. Either the marked list had survived its binding, or restore had returned the mark while the chart shard that names its owner was still lost.
- **Fix:** Import finds such marks after a restore; see [the rule](../untracked-marks.md), which also has the cost and a limit.
- **Test:** `TestOnlySurvivingMarkOfAMergeEnds`, `TestRestoredMarkOfAResolvedMergeEndsInAnotherSourcesChart`, `TestUntrackedMarkRequiresACompleteExport`, and for 16 sets of lost records `TestGapOfAnUnbindLastsUntilACompleteExportAfterLostDisks` and `TestMarksOfAResolvedMergeEndAfterLostDisks`.
