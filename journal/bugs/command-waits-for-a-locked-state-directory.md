# Record commands ignored `--timeout` while `state.lock` was held

- **ID:** clients8-6. **Promises:** L7, R10. **Status:** fixed.
- **Found by:** a model-run tester of the clients. Release 0.3.0 has this bug too.
- **Symptom:** After a new map, `get --timeout 1s` printed its value after 10 s.
- **Cause:** The command waited for `Close`, whose save waits 10 s for the lock.
- **Fix:** A command for one record waits for `Close` until its deadline, but at least 2 s. `Close` sends the queued requests before it waits for any save.
- **Test:** `TestCommandDoesNotWaitForALockedStateDirectory` in test/e2e. The reproduction takes 2 s.
- **Cost:** A save that outlasts that time is lost, as in a crash.
- **Failed attempts:** None.
