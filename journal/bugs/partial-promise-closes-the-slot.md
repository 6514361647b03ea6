# A conditional write on a slow link failed, and asked for `settle` without a cause

- **ID:** none. **Promises:** F5. **Status:** fixed.
- **Found by:** the simulator, in seed 104028574 at 0cb8307.
- **Symptom:** The call ended with "the record's version admits no further conditional write". No release had this bug.
- **Cause:** The new wait before a first ballot saw a competitor's incomplete promise. Its next regular read missed it, and took the earlier slot for a later one.
- **Fix:** At first the wait ended if the promise register was below the slot. Then [the wait was removed](slow-read-prolongs-a-backoff.md).
- **Test:** Its test and mutation were removed with the wait. `TestSlowReadDoesNotProlongTheBackoff` in internal/protocol/conditional fails if it returns.
- **Cost:** None.
- **Failed attempts:** None.
