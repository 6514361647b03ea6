# After `reconcile`, a member that the other map had removed counted as a source

- **ID:** tools1-1. **Promises:** B3, B5, M8, F3, A9. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** With a fork, two liars and one old disk, a read after `reconcile` returned an overwritten value.
- **Cause:** The reverting map's history had only its own side of the fork. The removed member was `recovering`, and so used up the one old disk that a catch-up masks.
- **Fix:** The skipped epochs of the history pass through every forked membership, so that member becomes `incomplete`. Servers of release 0.3.0 need no change for this.
- **Test:** `TestMemberThatAForkRemovedIsNoSourceAfterReconcile` in internal/harness/simulation; mutation `history-omits-forked-memberships`. The reproduction on real processes and its control pass.
- **Cost:** If both maps replaced a member of one group, its catch-up has two sources fewer. The epoch rises by a few more.
- **Failed attempts:** None.
