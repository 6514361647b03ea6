# Slow liars keep `recover` from finishing in two minutes

- **ID:** simulator-31, simulator-5. **Promises:** F5, T8. **Status:** fixed for slow correct servers (simulator-5), open for liars that take turns (simulator-31).
- **Found by:** the simulator, in seed 131316475 at 76b0fd3, and 121301430 at 8a8e6f4.
- **Symptom:** Six or seven attempts of 9 to 22 s failed, and the check allows 120 s. In the second seed, two attempts named servers as restarted that had not.
- **Cause:** There are two. The map exchange that starts a pass waited for a server only until it counted as silent, which takes a second. A slower one was then reported as restarted, or as not answering, so the advice was to ignore a correct server. Secondly, each liar can fail the runs until it is ignored, and the next one can then begin.
- **Fix:** `recover` waits for the exchange with every server that is not ignored, up to the request's timeout of 3 s, and does not wait for the ignored ones there. The first seed now passes, but its draws have changed too. The second cause remains: `recover` cannot tell a liar that withholds its listing from a correct server that has the last copy of a write, so only the administrator may give it up.
- **Test:** `TestRecoverWaitsForASlowServerThatIsNotIgnored` in internal/harness/simulation; mutation `recover-starts-without-a-slow-server`. `TestRecoveryFinishesInTwoMinutesDespiteLiarsThatTakeTurns` is an expected failure: three liars that answer after 0.95 s prolong the recovery to 151 s. It took 206 s before the fix of [simulator-38](recover-is-repeated-past-the-progress-check.md), which shortens each run, but not their number.
- **Cost:** A silent server that is not ignored delays each of these exchanges by 3 s instead of about 1 s. Liars that answer after 2.5 s are no longer named at once, so with them that script takes 249 s instead of 64 s. In 197 seeds with a lost group and slow liars, 733 runs failed instead of 751, and a seed took 85 simulated seconds on average instead of 87.
- **Failed attempts:** The fix was also the attempt on the second cause. A later trace found no idle wait to remove: a failing run takes 17.7 s, of which ten rounds wait 0.95 s each for the liars, 2.2 s fence earlier writes,
  and 6 s keep a restarting server from being named. The script's administrator repeats each run before it ignores a server.
