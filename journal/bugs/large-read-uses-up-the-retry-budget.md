# A large read on a slow link used up the retry budget, and the next operation stalled for seconds

- **ID:** transport-lead-2. **Promises:** F5. **Status:** fixed.
- **Found by:** `TestContendingLargeValuesFinishOnSlowLinks`, which took 36.2 s against its limit of 35 once be2bb50 had changed its schedules.
- **Symptom:** After a read of 128 KiB at 2 Mbit/s, a write of one byte took up to 5 s.
- **Cause:** While the value was in transit, each retry sent three requests to every member. Two retries overdrew the budget. A surplus copy of the value then filled the link's queue and dropped the next operation's replies, and that operation could repeat nothing until time had refilled the budget.
- **Fix:** A read does not retry while it awaits a value above 128 KiB, as was already so for smaller ones. It still asks further vouchers, and retries once the last has had twice its time.
- **Test:** `TestLargeReadLeavesTheRetryBudgetToTheNextOperation` in internal/harness/simulation; mutation `read-retries-during-a-download`. The read sends 7 packets for each member instead of 14. Over 200 other seeds, the failed case takes at most 34.7 s instead of 37.2.
- **Cost:** If every voucher has been asked and the last is silent, the retry comes later, by up to twice that member's time.
- **Failed attempts:** With one timeout instead of two, a retry often ran in the tick that asked the next voucher, and 2 of the 200 seeds still failed.
