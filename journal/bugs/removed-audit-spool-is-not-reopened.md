# A removed audit spool was never reopened

- **ID:** clients15-2. **Promises:** H13. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** Long after the files in `state_directory` were removed, a crash inside a `copytruncate` lost 100 entries, without a warning. The unlinked files grew without limit.
- **Cause:** The spool never checked its paths after opening them.
- **Fix:** Each save first checks both paths. If one names another file or none, the gateway warns and opens both again.
- **Test:** `TestRemovedSpoolIsReopened` in internal/gateway; the mutation `audit-spool-keeps-removed-files`. The reproduction and its control lose no entry.
- **Cost:** Two `stat` calls per batch of entries, concurrent with the log's fsync.
  The removed content is not saved again, so for 30 s a crash inside a `copytruncate` can lose entries from before the removal.
  That remains open as part of KB17: `TestEntrySurvivesASpoolRemovalAndACrashInsideCopytruncate` in internal/gateway is expected to fail.
- **Failed attempts:** None.

## After 0.4.0

The gateway [needs no spool](../audit-log.md#segment-files), which closes the remaining part of KB17.
