# A catch-up repeats a `Remove` without end

- **ID:** simulator-33. **Promises:** A1, M2. **Status:** fixed.
- **Found by:** the simulator, in seed 130310275 with `--patches` at 738b4c0.
- **Symptom:** After a recovery, a restarted server stayed recovering, and a membership change waited for it. In the seed it was a former liar. A correct server stalls too if it has more abandoned writes of one record than a listing holds, which is 4,096.
- **Cause:** A listing marks a record as incomplete if it omits pending versions. The agent took that for a lost record with a dropped version, and had the server empty the partition. The server rightly ignored the request, because the record was complete, and every pass repeated it.
- **Fix:** If the listing may be truncated, the agent first fetches the record's state, and catches up a complete record as usual.
- **Test:** `TestServerWithATruncatedListingCatchesUpAfterARecovery` and `TestIncompleteRecordOfAnActivePartitionLosesItsUnconfirmedVersion` in internal/harness/simulation.
- **Cost:** One Fetch for such a record.
- **Failed attempts:** None.
