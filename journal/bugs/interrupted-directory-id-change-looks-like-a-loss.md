# A crash during a change of the directory ID made every partition incomplete

- **ID:** none; a lead of [the testers](../testers-0.7.md). **Promises:** F3. **Status:** fixed. **Found by:** a model-run fixer of old disks, with a unit test.
- **Symptom:** A server crashes between the renames of its two manifests, while it takes a new directory ID. It starts as `incomplete`, and needs a refill.
- **Cause:** Manifests with different directory IDs counted as files of two directories.
- **Fix:** That is no loss if one copy is the next generation of the other, with the same segments and metadata. Either copy then describes the same data.
- **Test:** `TestCrashBetweenTheRenamesOfANewDirectoryIDIsNoLoss`. **Cost:** None.
