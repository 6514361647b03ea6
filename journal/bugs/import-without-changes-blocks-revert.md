# An import without changes blocked `revert`

- **ID:** 0.6 user-2. **Status:** fixed. **Found by:** a model-run tester who followed the manual, on real processes.
- **Symptom:** After the nightly import, which printed `stored 0`, `revert` refused to restore a list that a stolen workstation had deleted. The history named that workstation as the author of the import's version.
- **Cause:** After a blind write, import stores the same value with a new provenance. The plan took that for another client's edit.
- **Fix:** History marks such a version as a [rewrite](../history-evidence.md), with its sender as the author, and the plan passes over it.
- **Tests:** `TestRevertRestoresOnlyBeneathTheClientsOwnVersions`, `TestOnlyANewProvenanceMakesARewrite`
- **Cost:** None.
