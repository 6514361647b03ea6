# After one pause or slow period, a client refused its calls with a short deadline for minutes

- **ID:** edits-1, history-1. **Promises:** F4, F5, N11, R11. **Status:** fixed.
- **Found by:** two model-run testers, of edits and of histories.
- **Symptom:** After a pause of 8 s, every `Get` with a deadline of 2 s failed at once for 150 s, while every `Put` succeeded in milliseconds.
- **Cause:** The pause counted as service time, and that estimate fell only by 1/1024 for each success. Any success after a refusal kept the filter on, so the refusals sustained themselves.
- **Fix:** The filter ends 1 s after the deadline of the last call that expired, so a longer pause refuses nothing. Only the sign of a caller's queue prolongs it: a refusal directly followed by an admitted call with nearly the same time left. The estimate also falls with time. The refusal now wraps `ErrOverloaded`, so a conditional write that has proposed its value repeats the step instead of ending with an unknown outcome.
- **Test:** `TestNoCallIsRefusedAfterAPause`, `TestRefusalsEndOneSecondAfterTheLastExpiry` and `TestRefusalForLackOfTimeReportsOverload` in internal/coordinator/engine; mutations `expiry-during-a-pause-refuses-calls` and `refusals-prolong-themselves`. Each reproduction on real processes passes, and so does its control.
- **Cost:** In the six cases of `TestCallersBehindAFIFOQueueKeepMostOfThePeak`, 0 to 4% fewer calls succeed.
- **Failed attempts:** None. Refusing only while the client has a backlog was rejected by reasoning: the queue that the filter shortens is in the caller, and one worker behind it gives the client no backlog.
