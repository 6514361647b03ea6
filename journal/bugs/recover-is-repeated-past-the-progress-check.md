# `recover` beside one liar is repeated past the check of progress

- **ID:** simulator-38. **Promises:** T8. **Status:** fixed.
- **Found by:** the simulator, in seed 152330527 with `--patches` at 6ce0a5f. In seed 154088375, four runs fail beside two liars.
- **Symptom:** At b=1, two disks are lost, one is old and one server lies, during a redirected change of membership. Records are still unavailable 140 s after the faults end.
- **Cause:** Four runs of `recover` fail: two ask for a repair agent, and two name the liar as restarted or silent. That resembles simulator-31. In the script, the fifth run succeeds after 185 s: each run waits about ten times for the liar, which may hold the last copy of a write, and the administrator ignores it only after it has failed twice.
- **Fix:** A run waits for a slow server only to read its boot ID and its listing. A new map is sent without asking who lacks it. The floors, the wait for earlier writes and a first listing, which finds every refusal, overlap.
  Floors are not asked for in partitions that are known to be affected. A refusal needs no further map exchange, and a batch that activates nothing does not wait 11 s. The script takes 117 s instead of 185 s.
- **Test:** `TestRecoveryFinishesInTwoMinutesDespiteOneSlowLiar` in internal/harness/simulation. It scripts a slow liar beside restarted survivors, without the change of membership. The seeds reproduce at 26edd99.
- **Cost:** One more List of one record for each partition that starts within the first 2.2 s. The margin is small: 20 s of the script are the administrator's wait, and 27 s each of the two runs that the liar fails.
- **Failed attempts:** None. The publisher still waits up to 2 s for every server, because it looks for forks.
