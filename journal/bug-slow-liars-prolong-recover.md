# Slow liars keep `recover` from finishing in two minutes

- **ID:** simulator-31, simulator-5. **Promises:** F5, T8. **Status:** open.
- **Found by:** the simulator, in seed 131316475 at 76b0fd3, and 121301430 at 8a8e6f4.
- **Symptom:** Six or seven attempts of 9 to 22 s failed. In the second seed, two named servers as restarted that had not. That seed now passes, without a fix.
- **Cause:** In the first seed, each of three liars fails two attempts before the simulated administrator ignores it, and two more attempts end in refusals that need a flag. No attempt names a correct server as silent or restarted. In a diagnostic build with a longer timeout, the eighth attempt succeeds after 131 s in all, and the seed passes. The check allows 120 s. For the second seed, by reading only: `startSurvey` waits one acknowledgement window after the first reply, and a slower server then counts as restarted.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
