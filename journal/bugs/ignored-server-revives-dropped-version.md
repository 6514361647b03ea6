# A server that had missed a `recover` returned with a dropped version

- **ID:** KB4. **Promises:** A1, B1, B3. **Status:** fixed.
- **Found by:** an earlier model-run review; a model-run tester then showed it on real processes.
- **Symptom:** Two ignored servers became active, acknowledged a write without storing it, and with one old disk brought the dropped version back.
- **Cause:** Nothing recorded which data directories had taken part in the recovery.
- **Fix:** The map holds a minimum epoch for each server of the recovered groups ([generations](../generations.md)). A directory with records and an older map refuses every later map, and `status` says so.
- **Test:** `TestDirectoryThatMissedARecoveryStaysOutOfService` in internal/harness/simulation; mutations `ignored-server-returns`, `old-disk-returns` and `server-forgets-its-refusal`. The find's reproduction and its control pass, with `--accept-data-loss` added to `recover`.
- **Cost:** A snapshot from before such a recovery needs an operator. A server of release 0.3.0 ignores its minimum epoch.
- **Failed attempts:** None. The server does not empty itself, because after a mistaken `recover` the original disks hold the last copies.
