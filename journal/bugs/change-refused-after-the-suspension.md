# `cluster apply` cited a suspension that had already ended

- **ID:** simulator-3. **Promises:** M2. **Status:** fixed.
- **Found by:** the simulator, in seeds 121002325 with `--patches` and 121049100.
- **Symptom:** `recover` ended its suspension while `cluster apply` ran. Seconds later, that command failed with the advice to restore or to accept data loss.
- **Cause:** It planned its step from the map that it had before it asked the departing servers for their status.
- **Fix:** It adopts the latest map after those requests.
- **Test:** `TestChangeContinuesIfTheSuspensionEndsBeforeItsFirstStep` in internal/harness/simulation; mutation `change-misses-the-end-of-a-suspension`. Both seeds pass.
- **Cost:** None known.
- **Failed attempts:** None.
