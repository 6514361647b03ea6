# The index of certificates missed a concurrent addition

- **ID:** index-1. **Status:** fixed.
- **Found by:** `TestConcurrentAdditionsAreIndexed`, once, on a loaded machine.
- **Symptom:** Of 16 certificates that were issued at once before the first query, the index lacked one until a file was next copied in or removed.
  A revocation of its ID or site would still have covered it, through the [cutoff](revocation-misses-its-selection.md).
- **Cause:** An addition took no lock while no index existed. Meanwhile one caller built the index, and another renewed the directory's stamp just after the file appeared.
- **Fix:** Every addition takes the lock.
- **Test:** `TestAdditionBeforeTheFirstQueryHoldsTheLock`.
