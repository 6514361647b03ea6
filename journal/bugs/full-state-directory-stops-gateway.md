# A full `state_directory` stops the gateway

- **ID:** gateway5-4. **Promises:** F5, H10, H12. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** Reads got 503, and were logged as `ok`, although the audit log was writable.
- **Cause:** A failure of [the second copy of recent entries](copytruncate-loses-audit-entries.md) counted as one of the log.
- **Fix:** It is only logged, at most once a minute.
- **Test:** `TestFailingSpoolRefusesNoEntry` in internal/gateway. The reproduction and its control pass.
- **Cost:** While that copy fails, a crash just after `copytruncate` loses entries.
- **Failed attempts:** None.
