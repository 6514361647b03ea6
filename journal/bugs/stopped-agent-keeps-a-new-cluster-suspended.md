# A stopped agent keeps a new cluster suspended

- **ID:** s3move-4. **Status:** open. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** The old cluster had erased one record, and one of the new cluster's two agents was stopped. Each restore wrote all records and exited with 1, and clients were refused.
- **Cause:** `AdoptErasures` needs every archive, and precedes the end of the suspension. Only `RepeatErasures` defers the archives.
- **Rule:** The adoption deletes the copies, logs the pending keys, and ends the suspension. Clients must then [refuse the outdated archives](archives-serve-returned-erased-values.md).
- **Test:** `TestRestoreIntoANewClusterFinishesWithoutAnArchive`, which is expected to fail.
