# A client's window let its own link's queue grow beyond a second

- **ID:** lead-1. **Promises:** N11. **Status:** fixed.
- **Found by:** the simulator, once requests had grown by one byte.
- **Symptom:** With 30 writes a second at 2 Mbit/s, the longest backlog exceeded the test's 1 s in 7 of 40 seeds, with up to 1.8 s. No release had this bug.
- **Cause:** [The fix for longer routes](longer-route-taken-for-congestion.md) took the first request of a batch as free of the client's queue, although it waits behind the values for other servers. And only a late lookup started a limit, so many Queries were admitted while late Stores already showed the queue.
- **Fix:** Such a request raises the unloaded round trip only as far as the previous one agrees. A late Store starts a limit if nothing has overtaken it, and another Store and over 32 KiB wait behind it.
- **Test:** `TestTransportShrinksItsWindowBehindAFullLink` in internal/harness/simulation, now with 40 seeds instead of 4; mutations `own-queue-counts-as-a-longer-route` and `queued-stores-start-no-limit`.
- **Cost:** A busy writer needs one more batch to recognize a longer route. In a prototype of both rules, the p99 of 50 writes a second behind a varying queue rose from 4.0 to 4.6 s, and none failed.
- **Failed attempts:** Over 200 seeds, the second rule alone left 1.55 s, and both 0.57 s. Admitting a batch only to an empty link left 1.15 s.
