# After a route became longer, a client refused most calls

- **ID:** s1core-1. **Promises:** F4, F5, R11, N11. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** After the round trip to idle servers rose from 10 ms to 260 ms, a gateway refused 89% of 100 requests a second. No release had the bug.
- **Cause:** The congestion window took any excess over the lowest round trip for a queue, and that baseline follows a longer route only over minutes.
  Beside the client's own uploads, it also took a large read's second round for queueing.
- **Fix:** A member's delay counts only if that member [reports a backlog](../overloaded-servers.md#a-queue-or-a-longer-route). A read beside an
  upload is allowed one round trip for each of its rounds.
- **Test:** `TestLongerRouteFailsNoCall` and `TestSecondRoundBesideAnUploadIsNoQueueing` in internal/coordinator/engine, and
  `TestBacklogIsReportedOnRequestWhileTheSocketStaysNonEmpty` in internal/transport/server.
- **Cost:** Two optional flags on the wire. The window reacts one round trip later, and only to a queue in the servers' datagram sockets.
- **Failed attempts:** Two changes of the client alone took a delay that outlasts the smallest window for 1 s as the route's, first without a bound
  and then up to 400 ms. Both passed `TestLongerRouteFailsNoCall`. But other clients' queue outlasts a small window too: in `overload-workstations` at
  19,000 calls/s (5,000 keys, 15 s of warm-up, 10 s measured, ten servers on two cores, three alternated runs each), writes fell from between 401 and
  491/s to between 0 and 6/s, with over 15,000 dials.
- **Overload on quiet cores:** With the settings of the failed attempts, three alternated runs completed 489, 399 and 395 writes/s, against 357, 422 and 481 with the former window.
