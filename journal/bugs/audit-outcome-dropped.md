# The outcome of a write is dropped while the audit log is unwritable

- **ID:** gateway-18. **Promises:** H12, H13. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** A write got 204, and the log had only `started`, also after it resumed.
- **Cause:** The failed append was ignored.
- **Fix:** The entry stays in the queue, and precedes the next one. No write starts meanwhile, so their number is bounded.
- **Test:** `TestOutcomeOfAWriteIsLoggedWhenTheLogResumes` in internal/gateway. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
