# An `Update` whose `change` took over 250 ms starved beside one other writer

- **ID:** edits-2, history-2. **Promises:** C5, F5. **Status:** fixed.
- **Found by:** two model-run testers, of edits and of histories.
- **Symptom:** A `change` of 500 ms ran 20 times, 40 later calls finished first, and the call timed out.
- **Cause:** Only polls and writes renewed the ticket, so it expired in each of the call's turns. A `Patch` had the same gap while it parsed a large value.
- **Fix:** A timer renews the ticket throughout the turn. It stops once one step has taken 2 s and twice as long as any earlier one, so a `change` that hangs does not block the record.
- **Test:** `TestUpdateWithASlowChangeKeepsItsTurn` and `TestChangeThatHangsLosesItsTurn` in internal/harness/simulation; mutations `ticket-is-not-renewed-during-a-step`, `renewals-ignore-earlier-steps` and `hung-change-keeps-its-turn`. Each reproduction on real processes passes, and so does its control.
- **Cost:** Other writers now wait for a slow `change`, and 2 s for one that hangs.
- **Failed attempts:** None. Adding the duration of `change` to the lease was rejected, because a crashed call would then block the record for that long.
