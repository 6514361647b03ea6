# A read with a short timeout waited for silent members

- **ID:** clock5-5. **Promises:** B10, F5. **Status:** fixed.
- **Found by:** a model-run tester of the fix of KB7.
- **Symptom:** After a failed put to an edited record, with two servers paused, `get --timeout 900ms` failed repeatedly.
- **Cause:** Before it completes such a put, a reader waited for each silent member's timeout of 1 s, whatever its own deadline.
- **Fix:** It waits for at most half of its time.
- **Test:** `TestReadWithAShortTimeoutDoesNotWaitForSilentMembers` in internal/harness/simulation. The reproduction and its control pass.
- **Cost:** With the default timeout, the one read that completes the put still takes 1 s. A shorter timeout makes KB7 more likely.
- **Failed attempts:** None.
