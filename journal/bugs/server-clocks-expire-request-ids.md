# Request IDs expire early if most server clocks of a group step forward

- **ID:** server-clocks. **Promise:** F4. **Status:** fixed for tables that this release has written. It was new since cde44df9.
- **Found by:** the model-run author of [the fix for clients' clocks](client-clocks-expire-and-order-requests.md), and a model-run tester who read it.
- **Symptom:** Six of a group's ten wall clocks step forward by 16 minutes. A repetition of a request with an ID and without one expected version then applies again, which can erase later edits.
- **Cause:** The median of the members' wall clocks dated and expired the entries.
- **Fix:** [Ages follow the members' uptimes](../request-ages.md).
- **Test:** `TestRequestIDOutlastsALargeStepOfMostServerClocks` in internal/protocol/proposer, and the model in internal/protocol/requesttable/clock_test.go. Half of the seeds of `simulate --small-tables` step two thirds of the servers' clocks; the mutation `wall-clocks-expire-requests` restores the bug.
- **Cost:** No round trip in plain use. A reply to a Prepare has 8 more bytes, and a table with an unanchored request about 80. An ID stays 14 s longer, and up to 15 minutes longer after a restart of most members.
  A table that then still has evicted requests costs its next write one more ballot.
- **What remains:** Without a stamp, the servers' and the writer's wall clocks must both step forward to expire an ID early. `TestRequestIDWithoutAStampOutlastsAStepOfAllClocks` is an expected failure.
  Redating such a table instead would revive every expired ID of an idle record at the upgrade.
