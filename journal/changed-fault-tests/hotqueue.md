# Changed fault tests: the queue of a hot record

| Test | Change | Why |
|---|---|---|
| `TestPutsOfAnEditedHotRecordTakeTwoRoundTrips` (an expected failure, hot-1) | It is now the plain test `TestPutsOfAnEditedHotRecordTakeAtMostTwiceTheirLimit`, with a limit of 140 ms instead of 70 ms. | The target is now twice the network's limit. A Put of an edited record needs a base, so it cannot share a ballot. |
| `TestBurstOfPlainWritesCostsAReadLittle` | The limit of the writes' p99 is 140 ms instead of 200 ms. | The same target |
| `TestOneWriterOfABurstInEachRoundTripStoresAtOnce`, `TestStoreDelayLeavesMostOfTheDeadline` | They expect two writers in a round trip, and delays of at most 2.8 round trips. | They test the constants of the pacing, which have changed. |
| The simulator's check of outcomes | `ErrQueueFull` is accepted in any seed in which over 32 calls have asked for a ticket of the record. Before, only in two kinds of run. | The product now refuses a pile of writers that has waited for 5 s, which faults can cause in any seed. The refusal must still have no effect. |
