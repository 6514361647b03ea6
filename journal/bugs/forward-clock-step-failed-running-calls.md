# A forward step of a client's clock failed its running calls

- **ID:** s3core-3. **Promises:** F5, R9. **Status:** fixed. **Found by:** a model-run tester of the core.
- **Symptom:** When NTP corrected a slow clock, the calls in flight failed with a deadline error although their contexts were live. Writes got an unknown outcome.
- **Cause:** The deadline was on the clock for expiring evidence, which counts each forward step as elapsed time.
- **Fix:** An operation that seems late first compares its caller's monotonic deadline, and is postponed by the difference. Evidence expires as before.
- **Test:** `TestForwardStepEndsNoOperationBeforeItsCallersDeadline` in internal/coordinator/engine.
- **Cost:** One `time.Time` in each operation.
- **Failed attempts:** Starting the step again was rejected. A longer deadline is safe for every step, but a second Store needs its own proof.
