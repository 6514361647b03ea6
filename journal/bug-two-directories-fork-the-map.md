# Two copies of the administrator's directory fork the map, and a killed `reconcile` leaves the cluster suspended

- **ID:** KB33. **Promises:** M8, M9. **Status:** open.
- **Found by:** an earlier model-run review, by reading.
- **Symptom:** Both copies sign one epoch. If `reconcile` then stops after its first map, no server answers until it runs again. Concurrent runs were untested.
- **Cause:** A signature needs only the key, and a signed map is valid wherever it arrives.
- **Fix:** None for the outage. Concurrent runs are now tested, and lose no write. `reconcile` also keeps the suspensions and minimum epochs of both maps.
- **Test:** `TestConcurrentReconcilesLoseNoWrite` and `TestReconcileKeepsTheRestrictionsOfBothMaps` in internal/harness/simulation pass. `TestServiceReturnsAfterAKilledReconcile` is an expected failure.
- **Cost:** None known.
- **Failed attempts:** On paper only. M9 allows no activation before every forked group is fenced. Only the key can sign that fact, and signing it ahead would let any holder of that map end the suspension early. Preventing the fork would need agreement among the servers on each map, which is a new protocol.
