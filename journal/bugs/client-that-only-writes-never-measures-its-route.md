# A distant client that only wrote with request IDs refused its own requests

- **ID:** history-6, for the second time, and 0.6 regressions-1, which a model-run tester of earlier scripts found before this fix. **Promises:** F5, N11. **Status:** fixed.
- **Found by:** the reproduction script of history-6, once its PUTs had request IDs.
- **Symptom:** At a round trip of 250 ms, 18 of 164 PUTs by ten callers of one gateway failed after 10 s, with `the server has not answered the earlier datagrams`. Release 0.4.0 completed all of 762 in the same 40 s.
- **Cause:** The window [takes its unloaded round trip](longer-route-taken-for-congestion.md) from a Read, Query or Fetch. A write with a request ID begins with a Prepare, so a client without other calls never took a sample, and counted the whole round trip of its Stores as its own queue. The earlier test writes without an ID, which begins with a Query.
- **Fix:** A Prepare that is first in its batch is a sample too. It still starts no limit, because a server may hold it for 150 ms until its turn. Afterwards 780 of 780 PUTs succeeded, each within 0.5 s, and so did 1,805 of 1,805 by 25 callers, within 1.2 s.
- **Test:** `TestTransportMeasuresALongerRouteWithoutLookups` in internal/harness/simulation. Its slowest write took 10 s before the fix, and 0.56 s after it.
