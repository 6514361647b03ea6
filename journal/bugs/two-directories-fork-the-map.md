# Two copies of the administrator's directory fork the map, and a killed `reconcile` left the cluster suspended

- **ID:** KB33. **Promises:** M8, M9. **Status:** fixed by [the vote on maps](../map-vote.md). The rest of this entry describes the earlier, partial fix.
- **Found by:** an earlier model-run review, by reading.
- **Symptom:** Both copies sign one epoch. If `reconcile` then stopped after its first map, no server answered until it ran again. Concurrent runs were untested.
- **Cause:** A signature needs only the key, and a signed map is valid wherever it arrives. Only the command fenced the forked groups.
- **Fix:** Agents fence those groups too, and a server accepts an Activate that says so. `reconcile` keeps the suspensions and minimum epochs of both maps.
  Still open: a fork that leaves neither map a write quorum stops the service until the administrator runs `reconcile`.
- **Test:** `TestServiceReturnsAfterAKilledReconcile`, `TestSuspendedMapRefusesAnActivateWithoutAFence`, `TestConcurrentReconcilesLoseNoWrite` and `TestReconcileKeepsTheRestrictionsOfBothMaps` in internal/harness/simulation;
  mutations `agent-skips-the-fence-of-a-fork` and `activate-while-suspended`. `TestConcurrentSignaturesStopNoWrite` is an expected failure.
- **Cost:** None known. Servers and agents of release 0.3.0 still wait for the second map.
- **Failed attempts:** On paper. Signing the second map ahead would let any holder of it end the suspension early. Preventing the fork would need agreement among the servers on each map, which is a new protocol.
