# The manual did not say that `key list` of release 0.3.0 fails after a rotation

- **ID:** upgrade9-2. **Promises:** U1. **Status:** a recorded cost.
- **Found by:** a model-run tester of the upgrade.
- **Symptom:** On a working host, that command exited with 1 and named a key that does not exist.
- **Cause:** The map's entry for replaced keys now has several IDs, which that release reads as one. Only the journal said so.
- **Fix:** The runbook and the changelog name the step. The released command cannot change, and the host's reads and writes are unaffected.
- **Test:** None.
- **Cost:** That host's keys can be checked only after its upgrade.
- **Failed attempts:** None.
