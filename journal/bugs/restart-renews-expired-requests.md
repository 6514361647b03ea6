# A restart of the servers makes expired requests refuse new writes

- **IDs:** s3write-1, s3write-5. **Promises:** F5, and the 15 minutes that the manual states for a move and for FHIR repetitions. **Status:** fixed in 0.7.0, except for the variant. Release 0.8.0 accepts it again, as [the price](../request-chunks.md#expiry) of fixing restart-step. Both were new since cde44df9.
- **Found by:** a model-run tester of the fixes of request IDs.
- **s3write-1:** A record is written shortly before a move to other secrets. 16 minutes later such records accept writes again. After a rolling restart, each new HTTP write without `If-Match` gets 504.
- **s3write-5:** 16 minutes after a FHIR create, an equal one adds another order. After a rolling restart it gets 409, and is told that the list no longer has its resource.
- **A variant:** Restore dates an old backup's newest request to the present. A second move within 15 minutes then refuses those records too.
- **Cause:** A table ages only when it is written. After a restart, `measureElapsedTime` proves only the new uptimes, or nothing in another epoch, and `AlignTimes` shifts the wildcard and the tags into the present.
  That is harmless for an ID, which matches only its copies, but those two also match new requests.
- **Fix:** If fewer than b+1 members have run since the stamp, the wall clocks expire wildcards and tags. The members' clock, the writer's and the stamp's offset must agree. IDs still age only by proof.
  A tag looks like an ID, and the next write stores the shifted times. So the stamp keeps a cutoff, which is shifted with them, and up to which no tag matches.
- **Cost:** 8 bytes in a stamp, for 15 minutes. This also undoes a part of [an earlier fix](server-clocks-expire-request-ids.md), under the ID restart-step:
  a restart of most members, together with a forward step of their clocks and the writer's, expires a tag or a wildcard early. Its readings equal those of a plain restart after an idle period, so no rule of the clients can serve both.
- **Rejected on paper:** A running time that each server saves. It omits the downtime, and it jumps forward when a current disk follows its own snapshot. One such member and b liars would then expire IDs under correct clocks.
- **What remains:** The variant, and the tags of a backup or of a table without a stamp. Those have no offset, so one slow clock would expire them. A tag that had not expired at the first write after a restart stays for up to 15 more minutes.
- **Rejected on paper for the variant:** An export that omits restored entries from its marker. After the restore of a recent backup and a move, a copy would then apply twice.
  A cutoff at the restore, by the backup's times. A writer of release 0.6.0 with a slow clock may have dated those, so an equal create would add a second order. Both trade 15 minutes of refusals for a wrong answer.
- **Tests:** restarted_members_test.go in internal/protocol/requesttable. `TestRestoreDoesNotRenewTheRefusalOfASecondMove` and `TestTagOutlastsARestartWithAStepOfAllClocks` are expected failures.
