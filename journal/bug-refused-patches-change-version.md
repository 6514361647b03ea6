# A batch of refused patches changes the version

- **ID:** gateway-7. **Promises:** H3, H6, P4. **Status:** open.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** Three callers removed one entry at once, with 204, 409 and 409. The winner's next conditional PUT got 412 in 119 of 120 trials.
- **Cause:** Any proposer may apply an announced patch in 64 slots. Only a decided slot ends that, and each slot is a version of the record.
- **Fix:** None. A refusal needs a decided log without a slot, and a kind of announcement that proposers of release 0.3.0 ignore. No value is lost.
- **Test:** `TestRefusedPatchesKeepTheVersion` in internal/harness/simulation is expected to fail.
- **Cost:** None known.
- **Failed attempts:** Returning the refusal without a ballot is the mutation `patch-refused-alone-while-announced`: another proposer then applies a patch whose caller was told "no effect".
  Commit fad80dc withdrew the patch by a ballot without a value, which put its tag into the log. The reproduction passed, with no 412 in 120 trials, and so did 2,000 seeds. But at 8c3a4bc, seeds 111100881 and 111102307 with `--patches` decided a withdrawn patch again, and the first applied it.
  A proposer builds its batch once, and after a preemption proposes it again without looking for tags. Release 0.3.0 does so too, so the commit was reverted. It also worked only for logs of up to 126 entries, and up to 8 waiting patches.
