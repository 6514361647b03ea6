# A blocked `state_directory` stops the gateway

- **ID:** gateway6-5. **Promises:** F5, H10. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** With only that file system frozen, every GET and `/readyz` got 503, which blamed the audit log.
- **Cause:** The audit log's writer waited without a timeout for [the second copy of recent entries](copytruncate-loses-audit-entries.md).
- **Fix:** It waits at most 0.5 s longer than for the log, and not at all while that write stays blocked. Afterwards it saves the entries since, at most 65,536. A gateway that starts still waits for the directory.
- **Test:** `TestBlockedSpoolRefusesNoEntry` in internal/gateway; mutation `audit-spool-has-no-timeout`. The reproduction and its control pass.
- **Cost:** While that copy is blocked, a crash just after `copytruncate` loses entries.
- **Failed attempts:** None.
