# `/readyz` hangs while the state directory is blocked

- **ID:** clients8-2. **Promises:** H10, R9, R12. **Status:** fixed.
- **Found by:** a model-run tester of the clients.
- **Symptom:** After a new map, a gateway with a frozen or locked state directory served reads, but did not answer `/readyz` within 15 s.
- **Cause:** `CheckHealth` saved the map that it had fetched, without a deadline.
- **Fix:** It leaves the save to the background, as operations do.
- **Test:** `TestCheckHealthDoesNotWaitForTheStateDirectory` in the root package; mutation `health-check-waits-for-the-save`. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
