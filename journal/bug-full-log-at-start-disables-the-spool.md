# A start with a full audit disk turned the spool off for the whole run

- **ID:** clients12-5. **Promises:** H13. **Status:** fixed.
- **Found by:** a model-run tester of the clients and the gateway.
- **Symptom:** Long after the disk had space again, `copytruncate` and a crash lost the entries of an acknowledged write.
- **Cause:** `openSpool` gave up if it could not append the earlier run's entries to the log.
- **Fix:** It keeps the spool, and leaves those entries to the replay that precedes the next one. A spool whose files cannot be opened or read at the start still stays off, with a warning (KB17).
- **Test:** `TestFullLogAtTheStartKeepsTheSpool` in internal/gateway; mutation `audit-start-forgets-unrestored-entries`. The reproduction passes.
- **Cost:** That replay may repeat entries that the log has.
- **Failed attempts:** None.
