# Changed fault tests: the client's rounds and plans

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestProvenLiarIsNoLongerAsked` | The liar gets three requests instead of two. | It is a spare provider, so the first read asks it for the value in a Fetch and not in the Read. It still gets no request after the proof. | As strict. The count is still exact, and the further request precedes the proof. |
| `TestSeedsOfACampaignMakeProgress` | Deleted. The known issue stays. | It expected two seeds to stall, and any change of a client's requests gives them other schedules. | **Weaker.** The open bug has no expected-failure test now, and its row has a †. Both seeds pass, so the test cannot be restored. It only recorded a failure, and protected no promise. |
| The five tests of the flat first round | Replaced by those of `rounds_test.go`: the count of requests, a forger, a hedge, a cancellation, and the inspections at the start. The cancellation's error no longer names the silent member. | Their mechanism is deleted. A batched read has no execution from which to take that name. | **Was weaker twice, and is restored.** The test of inspections had become one of a read, so `TestStoreInARoundKeepsTheInspectionsOfItsStart` covers the Store again. The missing name broke a promise of `ErrUnavailable`: a read that has stalled in a batch now names the silent members, and a test requires it. One that is canceled before a retry would be due still names none. |
| `TestOnlyASaturatedClientDelaysItsBatches`, the tests of the foreign delay | Replaced by `TestUnsaturatedOrDistantClientHasNoRounds` and `TestSlowMembersDelayNoRound`. | Rounds have replaced the batch delay. | As strict for who has rounds. The bound on a lone client's throughput had no replacement. `TestRoundsCostALoneClientLittleThroughput` restores it with the same six loads and limit of 90%. Rounds reach 91 to 105%. |
