# A repeated request gets 412 after a recovery has lost the log of its first copy

- **ID:** recovery-lead-5, tools4-8. **Promises:** H6, T7. **Status:** partly fixed.
- **Found by:** reading, and a model-run tester of the operator's tools.
- **Symptom:** A write with a request ID took effect, and `recover` kept the record but lost its log. The repetition got 412.
- **Cause:** A log without the request's tag counted as proof that the request had no effect.
- **Fix:** The outcome is unknown if the record has reached the request's slot and the log has not, or if a recovered record is at a version that is neither the request's base nor past it. The fences of `settle` already gave that result.
  Still open if a client or `restore` writes the record past that base before the repetition.
- **Test:** `TestRequestWhoseLogIsLostHasAnUnknownOutcome` in internal/protocol/conditional; mutation `request-trusts-a-lost-log`. `TestRequestWhoseLogIsLostHasAnUnknownOutcomeAfterAnotherWrite` is an expected failure.
- **Cost:** None known.
- **Failed attempts:** On paper. A backup has no logs, so after a restore the cluster's state is the same whether this request or another one wrote the value. An `ETag` has no epoch,
  so the only safe answer to every stale request with an ID would be 504, for good.
