# A large read misses its deadline beside smaller reads on a slow link

- **ID:** transport-lead-4. **Promises:** F5. **Status:** open.
- **Found by:** a model-run tester of the transport.
- **Symptom:** At 4 Mbit/s, five of five Gets of 1 MB missed the default deadline beside one caller's Gets of 40 KB. Release 0.3.0 fails too.
- **Cause:** A read cannot tell a slow link from a slow provider, so it soon asks b+1 members. Three copies alone take 6 s, and the smaller reads take about half of the link. The copies of a read that has ended keep arriving, and delay the next one.
- **Fix:** None.
- **Test:** `TestLargeReadMeetsItsDeadlineBesideSmallerReads` in internal/harness/simulation is expected to fail. The simulated link needs 3 Mbit/s for that, and the test passes without the smaller reads.
- **Cost:** None so far.
- **Failed attempts:** Once b+1 members had been slow to deliver a small value, each provider got a part of the deadline alone. The table counts the Gets of 1 MB that a real gateway finished, in two series of five, with queues of 50 and 300 ms.
  No variant fixes the bug, and each lets a slow liar use up that time. Even the first Get of a series took 3.6 to over 10 s. A fix probably needs the client to divide its downlink among its reads, and to cancel a reply, for which the wire protocol has no frame.

| Time before the next provider is asked | Gets that succeeded | If every link counts as slow |
|---|---|---|
| That of 100 Mbit/s, as now | 0 of 10 | |
| A third of the call's timeout | 2 of 10 | |
| Half of the remaining time | 4 of 10 | 2 of 10 |
| Three quarters of it | 1 of 10 | 2 of 10 |
