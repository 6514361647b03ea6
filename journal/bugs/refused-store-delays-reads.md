# A Store that one correct member refuses delays reads beside two faults

- **ID:** refused-store-delays-reads. **Status:** open.
- **Found by:** running `TestContendingEditsBesideFaultsBlockNoReads` with seeds 0 to 199. Seeds 9, 29 and 199 miss its limit.
- **Symptom:** All reads of the record wait for about 150 ms. No answer is wrong.
- **Cause:** The liar is one of a writer's q promises, and one correct member has another promise. Beside a silent member, seven correct ones store the version.
  Reads can neither exclude it nor write it back, so they wait for the next ballot. [The journal](../map-vote.md#a-constant-that-was-chosen-to-pass-a-test) has the figures.
