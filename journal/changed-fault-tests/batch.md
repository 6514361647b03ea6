# Changed fault tests: the client's rounds and plans

| Test | Change | Why |
|---|---|---|
| `TestProvenLiarIsNoLongerAsked` | The liar gets three requests instead of two. | It is a spare provider, so the first read asks it for the value in a Fetch and not in the Read. It still gets no request after the proof. |
| `TestSeedsOfACampaignMakeProgress` | Deleted. The known issue stays. | It expected two seeds to stall, and any change of a client's requests gives them other schedules. |
| The five tests of the flat first round | Replaced by those of `rounds_test.go`: the count of requests, a forger, a hedge, a cancellation, and the inspections at the start. The cancellation's error no longer names the silent member. | Their mechanism is deleted. A batched read has no execution from which to take that name. |
| `TestOnlyASaturatedClientDelaysItsBatches`, the tests of the foreign delay | Replaced by `TestUnsaturatedOrDistantClientHasNoRounds` and `TestSlowMembersDelayNoRound`. | Rounds have replaced the batch delay. |
