# A second move refused the copied log of a cluster without erasures

- **ID:** s3ops-11. **Status:** fixed. **Found by:** a model-run tester's random sequences of the operator's commands, on real processes, with a new seed.
- **Symptom:** Restore asked for the old cluster's `erasures.json`, although that had been copied. It wrote nothing.
- **Cause:** That cluster had got an empty log from its own predecessor. Its restore saved no empty log, so the file still named the predecessor.
- **Fix:** Restore saves a copied log even if it is empty.
- **Test:** `TestEmptyLogOfAMovedClusterServesTheNextMove` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** None.
