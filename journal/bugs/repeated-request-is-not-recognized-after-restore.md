# A repeated request is not recognized after a restore or an upgrade

- **ID:** 0.6 listed-3. **Status:** fixed, except after a move to other secrets. **Found by:** model-run testers of request IDs.

| Symptom | Cause | Fix |
|---|---|---|
| After a recovery, a request applied again to a record that `restore` had skipped. | Only a restored value got the backup's IDs. | The empty ballot with which restore fences a skipped record adds the unexpired ones. |
| After `delete-registers`, a copy got a false conflict if its expected version was from a clock that was over a day ahead. | That version's time decided whether it could precede the tables. | For the first day, by the servers' time, every version may precede them. |
| After a move to a cluster with other secrets, a request applies again. | A stored ID is an HMAC under the old secrets. | Open |

- **Test:** `TestSkippedRecordGetsTheBackupsRequests` in internal/admin/backup; `TestRequestThatAFenceHasRestoredIsNotEvaluatedAgain` and `TestVersionFromAFastClockGivesNoFalseConflictAfterTheUpgrade` in internal/protocol/proposer.
  `TestRequestAppliesOnceAcrossAMoveToOtherSecrets` in internal/admin/backup is an expected failure.
- **Cost:** No round trip in a restore, unless the record changes meanwhile.
- **Options for the move, on paper:** Restore cannot recompute an ID, because a backup lacks the caller's ID and the request's content. The wildcard ID would be safe.
  But every recently edited record would then answer each HTTP write without one `If-Match` with 504, for up to 15 minutes after the move, whether or not anybody repeats a request.
  A fix needs clients that also compute the ID under the former secrets for that time.
