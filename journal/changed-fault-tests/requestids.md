# Changed fault tests: request IDs

[The design](../request-chunks.md) deleted stamps, offsets, cutoffs and abbreviated tables.

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| In `requesttable`: `clock_test.go`, `dropped_stamp_test.go`, `early_readings_test.go`, `restarted_members_test.go`, `slow_members_test.go`, `unstamped_test.go`. In `proposer`: `TestWritersClockNeitherDatesNorExpiresRequests`, `TestTableFromTheFutureIsRedatedEvenIfItIsFull`, `TestRefusalByATagStoresItsStamp` | Replaced by `TestNoCopyAppliesTwiceWithinTheRetention`, which has four negative controls. It also requires that tags expire whatever the clocks show. | They tested the deleted mechanism. The model includes the schedules of s4core-2 and restart-step, which were expected failures. | As strict for this release's writers, and the model has five controls by now. Weaker for a mixed cluster: it stores the first format, but has no writer that expires requests as 0.7.0 does, which the cases of `clock_test.go` had. No test now combines such a writer with wrong clocks. |
| `TestRestartDoesNotRenew…`, `TestTagStaysExpiredAfterOtherWritesAndRestarts`, `TestRestoreDoesNotRenewTheRefusalOfASecondMove`, and the expired cases of `TestMoveRefusesRequestsOnlyWhileACopyCanArrive` | Deleted. **Weaker on purpose:** a tag or a wildcard that no writer has expired lasts for 15 minutes after a restart or a restore. | Only wall clocks could end it earlier, which caused restart-step and listed-3. | Weaker, and justified: the design forbids expiry by wall clocks. It costs refusals, not answers, and the manual states it. |
| `slow_writer_move_test.go`, `TestMoveToAClusterWithFastClocksRefusesACopy` | Replaced by `TestMoveRefusesUnanchoredRequestsForOneRetention`, without an expected failure | s3write-3 and listed-3 are fixed. | Stricter: two expected failures now pass. |
| `TestMembersThatHaveNotCommittedTheBaseAreEarly` | Replaced by `TestOnlyVouchedReportsExpireRequests` | A report has no moment any more. | As strict. The new test also checks the vote of b+1. |
| Four tests of times in `settle_table_test.go` | Replaced by `TestEveryRequestOfASettledTableAgesFromTheSettlement` | `settle` reads no time of a candidate. | As strict. It keeps the forged serials and the overflow of the entries. The cases of clocks have no mechanism left. |
| `TestOutcomeOfAnUnanchoredRequestOutlastsItsEntry`, `TestUnknownRequestsAreMergedByTime` | The model covers the first. The second is deleted. | Restored requests have no times. | The model checks only that no copy applies twice. `TestEvictedRequestKeepsItsOutcome` checks the outcome, so nothing is lost. The deletion is justified. |
| `TestRecordAcceptsARequestIDAfterManyOthers`, an expected failure | Replaced by `TestWriteCostIsIndependentOfTheNumberOfRequestIDs`, which stores ten times the table's limit | Chunks | Stricter in its assertions. It lowers the table's limit to 500 IDs, so only a benchmark exceeds the real 130,000. |
| The tests of abbreviated tables | Deleted | So is the mechanism. | Justified |
| The simulator with `--small-tables` | Two thirds of the seeds store chunks. Liars claim every serial and falsify searches. The check of descent also covers chunks and serials, and lets a chunk replace a settled one with a lower ETag. | New mechanism | Stricter, apart from the exception for the ETag, which applies only to chunks. No seed settles a chunk, and no simulated record has an ID like a chunk's, which hid [a loss](../bugs/settle-takes-a-record-for-a-chunks-neighbor.md). |
| The same, in the seeds with contention outside the queue | A refusal by a full queue is no violation. | These seeds disable the queue for seconds under bursts, and now add a round to most writes. Seed 56 then had 32 writers that had waited 2 s, which the queue must refuse. | Weaker. [A wider exception](hotqueue.md) has replaced this one. |
| `TestRepeatedWriteIsRecognizedByItsRequestID` | It fills the table with 1,024 writes that expect one ETag, and requires the first result after a burst of others. | Those others now move to chunks, and evict no entry. | As strict: it still ends with the 504 of an evicted entry. |

Unlisted, and as strict: `TestStoredFormatIsUnchanged` is now `TestFirstFormatIsUnchanged` with the same bytes, and `TestRequestIDWithoutAStampOutlastsAStepOfAllClocks` has only a new name.
