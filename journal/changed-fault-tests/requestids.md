# Changed fault tests: request IDs

[The design](../request-chunks.md) deleted stamps, offsets, cutoffs and abbreviated tables.

| Test | Change | Why |
|---|---|---|
| In `requesttable`: `clock_test.go`, `dropped_stamp_test.go`, `early_readings_test.go`, `restarted_members_test.go`, `slow_members_test.go`, `unstamped_test.go`. In `proposer`: `TestWritersClockNeitherDatesNorExpiresRequests`, `TestTableFromTheFutureIsRedatedEvenIfItIsFull`, `TestRefusalByATagStoresItsStamp` | Replaced by `TestNoCopyAppliesTwiceWithinTheRetention`, which has four negative controls. It also requires that tags expire whatever the clocks show. | They tested the deleted mechanism. The model includes the schedules of s4core-2 and restart-step, which were expected failures. |
| `TestRestartDoesNotRenew…`, `TestTagStaysExpiredAfterOtherWritesAndRestarts`, `TestRestoreDoesNotRenewTheRefusalOfASecondMove`, and the expired cases of `TestMoveRefusesRequestsOnlyWhileACopyCanArrive` | Deleted. **Weaker on purpose:** a tag or a wildcard that no writer has expired lasts for 15 minutes after a restart or a restore. | Only wall clocks could end it earlier, which caused restart-step and listed-3. |
| `slow_writer_move_test.go`, `TestMoveToAClusterWithFastClocksRefusesACopy` | Replaced by `TestMoveRefusesUnanchoredRequestsForOneRetention`, without an expected failure | s3write-3 and listed-3 are fixed. |
| `TestMembersThatHaveNotCommittedTheBaseAreEarly` | Replaced by `TestOnlyVouchedReportsExpireRequests` | A report has no moment any more. |
| Four tests of times in `settle_table_test.go` | Replaced by `TestEveryRequestOfASettledTableAgesFromTheSettlement` | `settle` reads no time of a candidate. |
| `TestOutcomeOfAnUnanchoredRequestOutlastsItsEntry`, `TestUnknownRequestsAreMergedByTime` | The model covers the first. The second is deleted. | Restored requests have no times. |
| `TestRecordAcceptsARequestIDAfterManyOthers`, an expected failure | Replaced by `TestWriteCostIsIndependentOfTheNumberOfRequestIDs`, which stores ten times the table's limit | Chunks |
| The tests of abbreviated tables | Deleted | So is the mechanism. |
| The simulator with `--small-tables` | Two thirds of the seeds store chunks. Liars claim every serial and falsify searches. The check of descent also covers chunks and serials, and lets a chunk replace a settled one with a lower ETag. | New mechanism |
| The same, in the seeds with contention outside the queue | A refusal by a full queue is no violation. | These seeds disable the queue for seconds under bursts, and now add a round to most writes. Seed 56 then had 32 writers that had waited 2 s, which the queue must refuse. |
| `TestRepeatedWriteIsRecognizedByItsRequestID` | It fills the table with 1,024 writes that expect one ETag, and requires the first result after a burst of others. | Those others now move to chunks, and evict no entry. |
