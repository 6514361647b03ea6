# Old directories without manifests revived a version that a recovery had dropped

- **ID:** core3-3. **Promises:** A1, B3, T7. **Status:** fixed.
- **Found by:** a model-run tester of the later fixes of `recover`.
- **Symptom:** Four returned after a recovery. Twenty seconds later, their version had replaced an acknowledged write.
- **Cause:** A catch-up skipped its read if b+1 other members held the version, and counted incomplete ones.
- **Fix:** Only complete members count.
- **Test:** `TestDirectoriesWithoutManifestsReviveNoDroppedVersion` in internal/harness/simulation; mutation `incomplete-members-confirm-each-other`.
- **Cost:** More reads while most members are incomplete.
- **Failed attempts:** None.
