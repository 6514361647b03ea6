# A blocked member counts as new

- **ID:** s4gap-5. **Promise:** I23. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A member was blocked in a `Group`'s complete export and in one increment. After the confirmation and the repetition of both, import still exited with 6, and the lists got 409. The manual says that repeating the runs closes the conflict. Only the journal of s4client-10 names this cost.
- **Cause:** `findNewMembers` takes each unbound patient for a new member, even if an earlier export has claimed it, and no repetition closes a `Joined` gap.
- **Rule that would fix it:** A patient whom an earlier export has claimed is no new member. Its `Joined` gap from that export, if any, stays.
- **Why that rule is not applied (by reasoning, not by a test):** No ledger has the rows of a patient who was never bound. Its deletion during the block, or the undo of the run that has its `Joined` gap, would leave no trace, and a later list would lack resources without a mark.
- **Test:** `TestKnownBugBlockedMemberCountsAsNew`, which is expected to fail.
