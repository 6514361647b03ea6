# The map of an earlier recovery with the same epoch ended a suspension

- **ID:** recovery5-4. **Promises:** R3, T7, M8. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** After `recover` in an old copy of the administrator's directory, an agent's map made a lost record read as not found.
- **Cause:** Servers compared the epochs of the two recoveries.
- **Fix:** A map lists a random ID for each recovery. One that lacks an ID makes the suspended partitions incomplete.
- **Test:** `TestMapOfAnotherRecoveryEndsNoSuspension` in internal/harness/simulation; mutation `recoveries-share-an-id`. The find's reproduction and its control pass.
- **Cost:** About 21 bytes of the map for each recovery that may have lost writes.
- **Failed attempts:** None.
