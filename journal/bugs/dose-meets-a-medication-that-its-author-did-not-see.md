# A dose can meet a Medication that its author did not see

- **ID:** unseen-medication. **Promises:** I4, FH4. **Status:** open.
- **Found by:** a model-run developer, as limits of [the rule](../medication-versions.md).
- **Symptom:** A write of the records that tests only the dose applies to a Medication that an import has just changed. An entry that such a write adds with a reference to a Medication that the list lacks gets the first one to arrive.
  And a dose that an earlier release's import has separated from its Medication stays so.
- **Cause:** In each case, a history with a correct pair leaves the same request, list and ledger. A patch does not say which version its author read, and the earlier release did not record whether an edit preceded the Medication's change.
- **Rejected:** Pinning every edited entry whose Medication has ever changed. Import lacks the earlier text, so each correct one would lose its drug.
- **Tests:** `TestKnownBugPatchThatTestsOnlyTheDoseMeetsAnotherMedication` and `TestKnownBugPairThatAnEarlierReleaseHasSeparatedIsNotFound` are expected to fail.
