# A repeated request is not recognized after a restore or an upgrade

- **ID:** 0.6 listed-3. **Status:** fixed. The case of a move to other secrets with fast clocks was fixed in 0.8.0 by [held serials](../request-chunks.md#expiry). **Found by:** model-run testers of request IDs.

| Symptom | Cause | Fix |
|---|---|---|
| After a recovery, a request applied again to a record that `restore` had skipped. | Only a restored value got the backup's IDs. | The empty ballot with which restore fences a skipped record adds the unexpired ones. |
| After `delete-registers`, a copy got a false conflict if its expected version was from a clock that was over a day ahead. | That version's time decided whether it could precede the tables. | For the first day, by the servers' time, every version may precede them. |
| After a move to a cluster with other secrets, a request applies again. | A stored ID is an HMAC under the old secrets. | Restore adds the wildcard ID, with the time of the record's newest unanchored request. A backup lists that time under the ID 1, which cde44df9 restores like any other. |

- **Test:** `TestSkippedRecordGetsTheBackupsRequests` in internal/admin/backup; `TestRequestThatAFenceHasRestoredIsNotEvaluatedAgain` and `TestVersionFromAFastClockGivesNoFalseConflictAfterTheUpgrade` in internal/protocol/proposer.
  `TestRequestAppliesOnceAcrossAMoveToOtherSecrets` in internal/admin/backup, and `TestMoveRefusesRequestsOnlyWhileACopyCanArrive` in internal/protocol/requesttable.
- **Cost:** No round trip in a restore, unless the record changes meanwhile.
  After a move, a record answers each HTTP write without one `If-Match` with 504, and treats FHIR writes as repetitions, until 15 minutes after its last such write in the old cluster.
  Imports and other anchored writes cause no refusal, unless cde44df9 wrote the backup. A backup has 12 more bytes for each edited record.
- **What remains:** The wildcard expires once the new servers' and the restoring host's clocks both say so. `TestMoveToAClusterWithFastClocksRefusesACopy` is an expected failure.
  The two clusters share no uptime, so a fresh backup under fast clocks looks like an old one under right clocks. Refusing in both cases would block every record that ever had an HTTP write for 15 minutes after each move.
  Restore cannot recompute an ID, because a backup lacks the caller's ID and the request's content. A full fix needs clients that also compute the ID under the former secrets.
