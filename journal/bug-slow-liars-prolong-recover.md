# Slow liars keep `recover` from finishing in two minutes

- **ID:** simulator-31, simulator-5. **Promises:** F5, T8. **Status:** open.
- **Found by:** the simulator, in seed 131316475 at 76b0fd3, and 121301430 at 8a8e6f4.
- **Symptom:** Six or seven attempts of 9 to 22 s failed. In the second seed, two named servers as restarted that had not. That seed now passes, without a fix.
- **Cause:** By reading, `startSurvey` waits only one acknowledgement window after the first reply, and a slower server then counts as restarted. The simulated administrator also has only 120 s for its ten attempts.
- **Fix:** None yet.
- **Test:** `TestKnownFailingSeeds` in internal/harness/simulation runs the seed as an expected failure.
- **Cost:** None so far.
- **Failed attempts:** None yet.
