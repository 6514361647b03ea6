# An editor starves after its round trip has risen above half a second

- **ID:** far-editors. **Promises:** C5, F5. **Status:** fixed.
- **Found by:** the model-run author of the fix, in the simulator, while checking a tester's lead.
- **Symptom:** Four of eight editors of one record become 600 ms away. Each of their calls then times out, for the whole minute of the run.
- **Cause:** A poll of the queue lasts twice the round time, and at least 500 ms. That time follows only the lookups, and an editor sends none. So each poll expired before its replies, and the call released its ticket.
- **Fix:** The round time also covers the Tickets' round trip to a write quorum, up to 625 ms.
- **Failed attempt:** Without bounds, a step of the simulated clock made that time overflow, and 9 of 3,470 seeds stalled (`TestStepOfTheClockGivesNoLongRoundTime` in internal/protocol/proposer).
- **Test:** `TestNoUpdateTimesOutAfterItsHostHasBecomeFar` in internal/harness/simulation
- **Cost:** The far editors now get their turns, and the near ones wait for those.

The lead was that far editors had raised the near ones' median from 0.44 to 4 s since 6a615427. The simulator shows no such regression.
The near editors either follow each other or wait for all four far turns, so their median can be either time. Each row is one run of 40 s.

| The far editors | Code | Near calls: count, median and p90 | Far calls: count and failures |
|---|---|---|---|
| Were always far | Before 6a615427 | 96, 0.10 s, 4.6 s | 26, 0 |
| | At 6a615427 | 74, 0.15 s, 4.6 s | 28, 0 |
| | Now | 74, 0.15 s, 4.2 s | 27, 0 |
| Have become far | Before 6a615427 | 1,421, 0.10 s, 0.13 s | 12, 12 |
| | At 6a615427 | 782, 0.10 s, 0.60 s | 12, 12 |
| | Now | 134, 0.10 s, 4.3 s | 26, 0 |
