# A repeated request gets 412 after a recovery has lost the log of its first copy

- **ID:** recovery-lead-5, tools4-8. **Promises:** H6, T7. **Status:** fixed with ballots.
- **Found by:** reading, and a model-run tester of the operator's tools.
- **Symptom:** A write with a request ID took effect, and `recover` kept the record but lost its log. The repetition got 412.
- **Cause:** A log without the request's tag counted as proof that the request had no effect.
- **Fix:** The outcome is unknown if the record has reached the request's slot and the log has not, or if a recovered record is at a version that is neither the request's base nor past it. The fences of `settle` already gave that result.
  A proposer that extends a log with a missing slot adds a gap tag, and so does a restore after a recovery. A request at or below such a tag has an unknown outcome, as does one whose base a recovered record's log lacks.
  Still open if the next write is blind (a choice of `settle` can be), or is by release 0.3.0, which adds no tag.
  With ballots, `recover` copies the request table with its value, and `settle` and `restore` [keep the request IDs](settle-and-restore-forget-request-ids.md).
  `TestRecoveryKeepsTheOutcomeOfARequestWithItsValue` and `TestRequestInARestoredValueHasAnUnknownOutcomeAfterLaterWrites` repeat a request after a blind write.
- **Test:** `TestRequestWhoseLogIsLostHasAnUnknownOutcome`, `…AfterAnotherWrite` and `TestRequestInARestoredValueHasAnUnknownOutcome` in internal/protocol/conditional; mutations `request-trusts-a-lost-log`, `log-hides-a-gap` and `request-trusts-another-history`.
  `TestRequestWhoseLogIsLostHasAnUnknownOutcomeAfterABlindWrite` is an expected failure.
- **Cost:** A request with an ID and an `ETag` from before a restored or recovered value gets 504 instead of 412.
- **Failed attempts:** On paper, for the blind write. It touches no log, so the cluster's state is the same as if the request had never run. An `ETag` has no epoch,
  so after one recovery every request with an ID that loses to a blind write would have to get 504, for good.
- **With ballots:** The request table is stored with the value. The tests are `TestRecoveryKeepsTheOutcomeOfARequestWithItsValue` in internal/harness/simulation and `TestRequestInARestoredValueHasAnUnknownOutcomeAfterLaterWrites` in internal/repair/daemon.
