# A batch of refused patches changes the version

- **ID:** gateway-7. **Promises:** H3, H6, P4. **Status:** open.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** Three callers removed one entry at once, with 204, 409 and 409. The winner's next conditional PUT got 412 in 119 of 120 trials.
- **Cause:** Any proposer may apply an announced patch in 64 slots. Only a decided slot ends that, and each slot is a version of the record.
- **Fix:** None. A refusal would need a decided log entry without a slot, which proposers of release 0.3.0 would ignore, so it also needs a new kind of announcement. No value is lost.
- **Test:** `TestRefusedPatchesKeepTheVersion` in internal/harness/simulation is expected to fail.
- **Cost:** None known.
- **Failed attempts:** Returning the refusal without a write is the mutation `patch-refused-alone-while-announced`. With it, another proposer applies a patch whose caller was told "no effect", as `TestPatchStaysAnnouncedUntilItsRangeEnds` shows.
