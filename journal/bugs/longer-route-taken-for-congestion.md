# A longer route, or other clients' load, made a client refuse its own requests for minutes

- **ID:** history-6, KB46. **Promises:** F5, N11. **Status:** fixed.
- **Found by:** a model-run tester of histories, and a benchmark near capacity.
- **Symptom:** After the round trip rose from 20 to 250 ms, 15% of ten callers' writes failed in the first minute. Near capacity, calls failed with `the server has not answered the earlier datagrams`.
- **Cause:** Any round trip 100 ms above the shortest one counted as congestion, and the shortest one rises over two minutes. The client then allowed two requests for each server, although that could not shorten the delay. Different members refused different operations, so that some never reached a quorum.
- **Fix:** The window compares a reply with one to a request that had none ahead of it, which its batches guarantee to exist. Only the difference is the client's own queue. The limit also grows with each batch that is answered in time.
- **Test:** `TestTransportDoesNotTakeALongerRouteForItsOwnQueue` and `TestTransportFailsNoOperationBehindAVaryingQueue` in internal/harness/simulation; mutations `longer-route-counts-as-own-queue` and `window-opens-at-once`. In the second test, 21 to 582 of 1,000 writes failed, and none does now. The reproduction of history-6 and its control pass. KB46's benchmark needs 32 idle cores, and was not repeated. In [a reduced form](../overload-after-the-outage-fixes.md), three runs failed 2,418 to 12,674 operations before, and 0, 0 and 1 now. That one, of about 200,000, still had the window's error: the window does not prefer an operation that has waited long.
- **Cost:** A client no longer backs off from a queue that others cause, until replies miss their timeouts. Behind its own full link the longest backlog is 0.39 to 0.98 s instead of 0.39 to 0.54.
- **Failed attempts:** Ending the limit with the first short round trip let all refused operations in at once, and `TestTransportShrinksItsWindowBehindAFullLink` failed with a backlog of 3 s. Ending it a second later gave 1.7 s.
