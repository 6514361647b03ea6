# A new client behind a firewall dials the same stopped servers twice

- **ID:** simulator-34. **Promises:** F5, N6. **Status:** fixed.
- **Found by:** the simulator, in seed 131379030 with `--patches` at 76b0fd3.
- **Symptom:** With UDP blocked and two of seven members stopped, a client spent four dials on those two, and its operations waited over 40 s.
- **Cause:** While no server answers, a client dials the member whose latest sign of failure is oldest. An unanswered request was dated by its expiry, which follows the first dials. So the running members ranked behind those whose dials had failed.
- **Fix:** The silence dates from when the request was sent. In the seed, the client dials the same two stopped servers first, and then a running one.
- **Test:** `TestNewClientBehindAFirewallDialsEachStoppedServerOnce` in internal/harness/simulation: at most 19.4 s instead of 49.1 s. Mutation `silence-dates-from-the-expiry`.
- **Cost:** None. The limit on dials is unchanged.
- **Failed attempts:** None.
