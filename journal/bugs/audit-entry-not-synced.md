# The gateway answers before the audit entry is on disk

- **ID:** clients1-10, clients1-14, and the power loss of KB17. **Promises:** H12, H13. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** After a failed fsync, 114 to 131 of about 435 answered reads had no entry. After SIGTERM, an entry stayed unsynced for 10.7 s. A power loss could lose a second of entries.
- **Cause:** A timer synced the log once a second, and stopped at the signal. Linux marks the pages of a failed fsync as clean, so the next one succeeded without them.
- **Fix:** A request waits for the fsync of its entry, and concurrent requests share one. After a failed fsync the log starts a new line, because the lost pages read as NUL bytes.
- **Test:** `TestReadIsAnsweredOnlyAfterItsEntryIsSynced` in internal/gateway; mutation `gateway-answers-before-audit-sync`. Each reproduction and its control pass on real processes.
- **Cost:** One fsync of latency for a read, and two for a write.
- **Failed attempts:** None.
