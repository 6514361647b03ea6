# A gateway's shutdown cuts off a request in progress

- **ID:** backup-15. **Promises:** U1, H9. **Status:** fixed.
- **Found by:** a model-run tester of backup and upgrade.
- **Symptom:** A slow upload got a broken pipe 11 s after SIGTERM.
- **Cause:** The shutdown waited for an operation's timeout, and not for a request's.
- **Fix:** It waits for up to the 5 minutes of a request, and keeps reloading tokens meanwhile.
- **Test:** `TestShutdownWaitsForARunningUpload` in internal/gateway. Each reproduction and its control pass on real processes.
- **Cost:** A stalled caller delays the exit until that limit, a second signal, or the timeout of the service manager.
- **Failed attempts:** None.
