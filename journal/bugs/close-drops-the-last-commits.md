# Close dropped the Commits of the last write

- **ID:** refused-4. **Status:** fixed. **Found by:** CI, in `TestStolenWorkstationIsListedAndReverted`.
- **Symptom:** `revert --dry-run` reported the conflict "the earlier version may not have taken effect" for a version that `put` had acknowledged.
- **Cause:** The transport takes its queued datagrams under its mutex, and sends them after releasing it. All Commits of a write are one batch, which the receiving goroutine sends while the caller already has the result. If that goroutine is descheduled, `Close` finds an empty queue and closes the socket. No journal then has the Commit, and the next blind write leaves the version `uncertain` for good. The race is shown by a test. That it was the one in CI is inferred from the output, which only the loss of nearly all Commits explains.
- **Fix:** `Host.Close` waits for the batches that are being sent. The failing test now prints each differing record with its detail.
- **Test:** `TestCloseWaitsForDatagramsThatAnotherGoroutineSends`
- **Cost:** None. A Commit that the network loses still leaves the version `uncertain`, which is safe.
- **Failed attempts:** A review traced 1,160 writes without a lost Commit, and proposed to make the test read each version first. That would have hidden the bug.
