# A stopped agent keeps a new cluster suspended

- **ID:** s3move-4. **Status:** fixed. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** The old cluster had erased one record, and one of the new cluster's two agents was stopped. Each restore wrote all records and exited with 1, and clients were refused.
- **Cause:** `AdoptErasures` needed every archive, and precedes the end of the suspension.
- **Fix:** If an agent is silent, and no erasure has finished in the suspended new cluster, restore deletes the copies, logs the archives' keys and finishes the erasures without giving any archive their digest.
  Clients then refuse the archives' values of the erased keys, as they do a new archive's. Restore ends the suspension, exits with 1, and asks for `erase repeat`.
  Unlike the [undone fix of s3ops-6](archives-serve-returned-erased-values.md), this changes the expected digest.
- **Test:** `TestRestoreIntoANewClusterFinishesWithoutAnArchive`, with a backup from before the erasure and one from after it.
- **Cost:** One or two more requests to each agent. An agent that hangs delays each by a minute. A restore into a cluster that serves clients still needs every agent.
