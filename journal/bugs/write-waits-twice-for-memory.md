# A write waits for memory for over 2 minutes

- **ID:** gateway-lead-8. **Promises:** H8. **Status:** fixed.
- **Found by:** a run of [the memory cases](../gateway-limits.md#under-a-limit-and-behind-nginx).
- **Symptom:** While 200 callers patched a record of 4 MB, a PATCH had no response after 150 s.
- **Cause:** A write reserves memory for its body, its read and its copies one after another, and each wait could take 2 minutes.
- **Fix:** The waits of a request share that limit. Each read of a batch keeps its own.
- **Test:** `TestPatchWaitsForMemoryForTwoMinutesInAll` in internal/gateway. On real processes, a request exceeded 150 s in two of four runs without the fix, and in none of three with it.
- **Cost:** A write that would have succeeded after a longer wait gets 503.
- **Failed attempts:** None.
