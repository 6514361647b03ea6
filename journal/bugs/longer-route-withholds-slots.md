# After a route got longer, a client was limited to 128 calls for good

- **ID:** s2core-3. **Promises:** F4, F5, R11. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** After the round trip rose from 10 to 260 ms, 7,730 of 21,000 calls at 700 a second failed as overloaded, beside idle servers.
- **Cause:** A saturated client withholds three quarters of its slots while the mean round trip exceeds the lowest mean by 10 ms. That lowest mean never rose.
- **Fix:** Unless b+1 members report a backlog, a job that has waited for 100 ms, or a quarter of its timeout, gets a withheld slot. The lowest mean also rises with the base round trip, so that wait ends within minutes.
- **Test:** `TestLongerRouteWithholdsNoNeededSlot` and `TestQueueingDelayEndsAfterALongerRoute` in internal/coordinator/engine.
- **Cost:** Behind a queue that no server reports, such as one of TLS clients alone, a client can have 512 jobs in flight instead of 128.
- **Failed attempt:** Without the condition on the backlog, a real queue got more jobs too (`TestLongQueuesReduceTheJobsInFlight`).

The other uses of a queueing delay were read for the same mistake. All take the base round trip, which follows a longer route with a time constant of 2 minutes.
Until it has followed, a batch stays open for up to 10 ms, servers omit optional work, and a lost datagram may wait for a retry instead of a repetition. The repair agent's own minimum was not examined.
