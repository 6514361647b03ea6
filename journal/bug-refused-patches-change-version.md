# A batch of refused patches changes the version

- **ID:** gateway-7. **Promises:** H3, H6, P4. **Status:** partly fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** Three callers removed one entry at once, with 204, 409 and 409. The winner's next conditional PUT got 412 in 119 of 120 trials.
- **Cause:** Any proposer may apply an announced patch in 64 slots. Only a decided slot ends that, and each slot is a version of the record.
- **Fix:** A caller whose patch is refused in its turn [withdraws it](../docs/patches.md#batches) by a ballot without a value. Proposers of release 0.3.0 obey its tag too.
  The record still gets a new version if its log has over 126 entries, since the tag would be dropped before the range ends. It also does if over 8 patches wait, because each withdrawal takes a turn. No value is lost.
- **Test:** `TestRefusedPatchesKeepTheVersion`, `TestWithdrawnPatchIsNotAppliedInItsLastSlot` and `TestPatchIsNotWithdrawnFromAProposal` in internal/harness/simulation; the mutations `withdrawal-*`. The reproduction passes, with no 412 in 120 trials, and so does its control. `TestRefusedPatchesKeepTheVersionOfAMuchEditedRecord` is expected to fail.
- **Cost:** Each refused patch takes a turn. Its tag counts among the 255 entries after which a paused writer gets `ErrOutcomeUnknown`.
- **Failed attempts:** Returning the refusal without a ballot is the mutation `patch-refused-alone-while-announced`: another proposer then applies the patch. Writing after a preempted withdrawal left 412 in 3 of 40 trials. A tag at the end of a long log was rejected by reasoning: it displaces entries that release 0.3.0 takes to be present, so a patch could apply twice.
