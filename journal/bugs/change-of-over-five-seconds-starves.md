# An `Update` whose `change` takes over 5 s starves beside another writer

- **ID:** transport-lead-3. **Promises:** C5, F5. **Status:** open.
- **Found by:** reading, by a model, and then reproduced on real processes.
- **Symptom:** Beside an `Update` every 200 ms, a `change` of 6 s ran five times, 42 later calls finished first, and the call timed out after 30 s. It stores nothing. At 5295b29 it fails too, as do those of 500 ms and 4 s, which [now succeed](ticket-expires-during-change.md).
- **Cause:** A call keeps its turn for at most 5 s of one step, so that [later writers meet the default deadline](slow-change-blocks-other-writers.md).
- **Fix:** None. A writer that arrives during a `change` longer than its own deadline must overtake it or time out, so no rule serves every case. A higher limit would only move the threshold, and leave less time to the writers behind it.
- **Test:** `TestUpdateWithAChangeOfSixSecondsFinishes` in internal/harness/simulation, as an expected failure.
- **Cost:** None.
- **Failed attempts:** Renewals without a limit, until 0f08671. They failed other callers' writes. Not tried: letting each waiting writer overtake only near its own deadline, which would help only if all have long ones.
