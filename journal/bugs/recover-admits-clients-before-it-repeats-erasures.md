# `recover` admitted clients before it repeated the erasures

- **ID:** 0.6 archive-8. **Status:** fixed. **Found by:** a model-run tester of the archives, on real processes.
- **Symptom:** Clients repeated their requests during `recover --accept-data-loss`. Acknowledged writes of erased keys were deleted, and patches applied to returned erased values, which then stayed.
- **Cause:** The command ended the suspension first. The repetition takes a version below the logged tombstone for erased data, which holds only until a client writes in the new generation.
- **Fix:** The command writes the new tombstones while the partitions are suspended, and resumes them only after that has succeeded. It first called the archives afterwards, which [was wrong](recover-leaves-an-erased-value-in-a-stopped-archive.md).
- **Test:** `TestRecoverRepeatsErasuresBeforeItAdmitsClients`
- **Cost:** The suspension lasts one read longer for each erased key. If an erased key or one of import's records is undecided, the partitions stay suspended until it is settled.
