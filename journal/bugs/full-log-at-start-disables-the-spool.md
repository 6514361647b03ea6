# A start with a full audit disk turned the spool off for the whole run

- **ID:** clients12-5. **Promises:** H13. **Status:** fixed.
- **Found by:** a model-run tester of the clients and the gateway.
- **Symptom:** Long after the disk had space again, `copytruncate` and a crash lost the entries of an acknowledged write.
- **Cause:** `openSpool` gave up if it could not append the earlier run's entries to the log. A `state_directory` that was unwritable only at the start had the same effect.
- **Fix:** The spool always exists. Each commit first appends the entries that are not yet restored, and the spool empties neither file until they are. Each save opens the files if they are not open.
  This fix caused [gateway14-2](unreadable-audit-spool-is-erased.md).
- **Test:** `TestFullLogAtTheStartKeepsTheSpool`, `TestSpoolKeepsEntriesUntilAFullLogAcceptsThem` and `TestSpoolOpensOnceItsDirectoryIsWritable` in internal/gateway; the mutations `audit-start-*` and `audit-spool-*`. The reproduction passes.
- **Cost:** While `state_directory` is unwritable, each commit tries to open the files in the background, and the warning recurs once a minute.
- **Failed attempts:** The first fix left those entries to the replay after a truncation. That does not add them to the spool, which could drop them just after they had reached the log.
