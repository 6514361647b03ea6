# The tests of slow links and of `settle` checked less than before

- **ID:** 0.6 listed-48. **Status:** fixed in the tests.
- **Found by:** [a model-run review](../changed-tests-0.6.md) of the deletion of the old write protocol.

| Test | Cause | Fix |
|---|---|---|
| slow-link-1 and slow-link-3 | Ballots made both slower. The first became one expected failure for two cases, and the second got 1 s instead of 0.9 s. | The product was fixed (450b49ee, 997fbb10), and both pass at their original limits. |
| slow-link-2 | Its only test was an expected failure, which any longer delay also satisfied. | That test keeps the original 9 s. `TestReadWithoutADeadlineEndsBesideADownloadBehindANewFirewall` must pass within 15 s. |
| `TestSettleWaitsForACommitThatItsFetchOvertakes` | It required only success, which `settle` once reported after every server had confirmed its Commit. `settle` now installs its choice, and confirms nothing. | Every undecided server must have committed the choice when `settle` returns, also if no Commit ever arrives. |

- **Cost:** None.
