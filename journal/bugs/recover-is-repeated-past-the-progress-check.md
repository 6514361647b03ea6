# `recover` beside one liar is repeated past the check of progress

- **ID:** simulator-38. **Promises:** T8. **Status:** open.
- **Found by:** the simulator, in seed 152330527 with `--patches` at 6ce0a5f. In seed 154088375, four runs fail beside two liars.
- **Symptom:** At b=1, two disks are lost, one is old and one server lies, during a redirected change of membership. Records are still unavailable 140 s after the faults end.
- **Cause:** Not fully diagnosed. Four runs of `recover` fail: two ask for a repair agent, and two name the liar as restarted or silent. That resembles simulator-31. In the script, the fifth run succeeds after 185 s: each run waits about ten times for the liar, which may hold the last copy of a write, and the administrator ignores it only after it has failed twice.
- **Fix:** None.
- **Test:** `TestRecoveryFinishesInTwoMinutesDespiteOneSlowLiar` in internal/harness/simulation is expected to fail. It scripts a slow liar beside restarted survivors, without the change of membership. The seeds reproduce at 26edd99.
- **Cost:** None.
- **Failed attempts:** No fix was tried.
