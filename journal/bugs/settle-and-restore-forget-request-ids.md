# A repeated patch took effect twice after `settle` or `restore`

- **ID:** writes-1. **Status:** fixed.
- **Found by:** a model-run tester, on real processes, before any release had ballots.
- **Symptom:** A patch with a request ID had an unknown outcome, and `settle` chose its value. The caller repeated it, and the list got the prescription twice.
- **Cause:** As designed, `settle` wrote an empty request table with a horizon, and `restore` only raised the horizon. A horizon stops only a request that has an anchor, and a patch without an ETag has none.
- **Fix:** `settle` keeps the entries of a stable candidate, and the IDs of all other candidates with the outcome "unknown". It cannot keep their outcomes or ETags, because a forged position would become the horizon at its eviction.
  Backup format 4 has each record's request IDs, and `restore` adds them with the same outcome.
- **Test:** `TestRequestRepeatedAfterSettleTakesEffectAtMostOnce` and `TestRequestInARestoredValueHasAnUnknownOutcomeAfterLaterWrites`; mutations `settle-forgets-requests` and `restore-forgets-requests`.
- **Cost:** A request of a rejected candidate gets `ErrOutcomeUnknown` although it had no effect. A backup takes 2 bytes for each record and 12 for each request, before compression.
  If the candidates have over 1,024 IDs together, each table keeps only an equal share. A backup of an earlier format has no IDs, and a cluster with other secrets does not recognize them.
- **Failed attempts:** The first fix checked the new outcome only where a writer reads the table. A waiting writer also learns outcomes from the queue's replies, which one simulated seed of 18,000 showed.
