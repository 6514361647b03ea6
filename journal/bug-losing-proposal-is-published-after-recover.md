# After `recover`, a write that got a conflict takes effect if no backup has its slot

- **ID:** core12-5b. **Promises:** C1, C2. **Status:** open.
- **Found by:** a model-run developer, while fixing [core12-5](bug-restore-keeps-a-losing-proposal.md).
- **Symptom:** Two conditional writes race after the last backup, and every disk with the winner is lost. If b+1 survivors hold the loser's proposal, `restore` or a repair agent completes it, and `get` returns its value. `recover` lists the record only as "may be stale", and `restore --dry-run` as `pending`.
- **Cause:** The survivors have the same state if that proposal won and was acknowledged. Dropping it would then lose the last copies of an acknowledged write.
- **Fix:** None. Only the writer knows the outcome. `recover` could leave every such proposal undecided, as it does [for a creation](bug-proposal-on-a-lost-import-is-published.md), if `settle` offered the current value beside it. That protocol change was too late to simulate and review.
- **Test:** `TestKnownBugLosingProposalIsPublishedAfterRecover` in internal/harness/simulation, an expected failure.
- **Cost:** None.
- **Failed attempts:** None was made.
