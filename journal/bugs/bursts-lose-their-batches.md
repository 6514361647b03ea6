# A burst of writes loses its batches after an eviction

- **ID:** 0.6 ballots-4, 0.6 ballots-5. **Promises:** C7, P1, F5. **Status:** fixed.
- **Found by:** a model-run tester of ballots.
- **Symptom:** Of 1,500 concurrent blind writes with IDs, only about 1,025 succeeded. After a refused patch had left the table, 200 valid patches took a turn each, and some timed out.
- **Cause:** No writer took up an announcement whose anchor was below a horizon, although the table still proved that the request was undecided.
- **Fix:** An announcement is valid for a minute, and an unanchored request stays in the table for 15. Such a request therefore ignores the horizons. A refusal raises the refusal horizon only if it is dropped before it expires. A writer also checks the announcements' age before it repeats a batch.
- **Test:** `TestRequestThatWaitsBehindABurstStillApplies` and `TestBatchFollowsTheEvictionOfOtherRefusals` in internal/protocol/proposer.
- **Cost:** None.
- **What remains:** An announced patch without a caller's ID still [gets an unknown outcome](overtaken-patch-has-an-unknown-outcome.md) if over 1,024 requests overtake it.
- **Failed attempts:** None.
