# A batch of refused patches changes the version

- **ID:** gateway-7. **Promises:** H3, H6, P4. **Status:** fixed under ballots, and partly without them.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** Three callers removed one entry at once, with 204, 409 and 409. The winner's next conditional PUT got 412 in 119 of 120 trials.
- **Cause:** Any proposer may apply an announced patch in 64 slots. Only a decided slot ends that, and each slot is a version of the record.
- **Fix:** A patch that would not apply twice waits for the competing write and reads again before it is announced. If it fails on that value, its caller refuses it alone. The wait sends only probes, and a call was always free to announce later, so the proof is unchanged.
  A patch that a write invalidates after its announcement still needs a slot. That takes a busy record, or a competing write that outlasts the wait. No value is lost.
- **Test:** `TestPatchThatItsCompetitorInvalidatesKeepsTheVersion` and `TestDeferredPatchSucceedsIfItsCompetitorCrashes` in internal/harness/simulation; mutations `patch-never-deferred` and `patch-deferred-forever`. `TestRefusedPatchesKeepTheVersion` is expected to fail.
  The reproduction has no 412 in 40 trials. Of 20,000 seeds from 125001000 with `--patches`, only 125019025 failed, in a membership change, as it does without the fix.
- **Cost:** Under contention or after a writer's crash, such a patch, or one with a `copy`, takes one more read, and waits for up to ten round trips and 250 ms, [within about 1 s](deferred-patch-times-out.md).
- **Failed attempts:** Returning the refusal without a ballot is the mutation `patch-refused-alone-while-announced`: another proposer then applies a patch whose caller was told "no effect".
  Commit fad80dc withdrew the patch by a ballot without a value, which put its tag into the log. The reproduction passed, with no 412 in 120 trials, and so did 2,000 seeds. But at 8c3a4bc, seeds 111100881 and 111102307 with `--patches` decided a withdrawn patch again, and the first applied it.
  A proposer builds its batch once, and after a preemption proposes it again without looking for tags. Release 0.3.0 does so too, so the commit was reverted. It also worked only for logs of up to 126 entries, and up to 8 waiting patches.
- **Rejected by argument:**

  | Complete fix | Obstacle |
  |---|---|
  | A condition on V holds if every later slot changed nothing | A read still returns the later version. Reporting V instead needs V in the envelope, and clients of two releases would name one state differently. |
  | Announce only patches that cannot be refused | None exists: a deletion refuses every patch. |
  | A proposer skips a patch that any version in its range refuses | It has only the last of those values, so a range would have two slots, and each waiting call would read the record again after every second write. |
  | Withdraw a kind of announcement that release 0.3.0 ignores | The withdrawal must outlast the winners of that release, which carry only the log forward. Its waiting patches rely on at most two entries for each slot, and would take a dropped entry for an undecided patch. |
- **With ballots:** A refusal is an entry of the request table, and keeps the ETag (`TestRefusedBatchKeepsTheETag`).
