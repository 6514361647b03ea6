# An audit spool that was unreadable at the start was erased

- **ID:** gateway14-2. **Promises:** H13. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** After `copytruncate` and a crash, the spool had the only copy of some entries. A gateway that could not read it at the start warned, and emptied both files within about a minute of requests.
- **Cause:** The fix of [clients12-5](full-log-at-start-disables-the-spool.md) kept the spool in use after a read error, and never read it again.
  A review found the same mistake in the log, where a read error counted as a match. So the start took a spooled entry for restored, an append missed a truncation, and an entry could stay joined to a partial line.
- **Fix:** The spool empties neither file until both are read and restored. It repeats the read each second, in the background. A missing file counts as unread until the spool is open.
  An entry that cannot be checked against the log is appended again. Read errors of the log count as one truncation once a read succeeds, and until then no recent entry expires by age.
- **Test:** internal/gateway/audit_read_error_test.go; the mutations `audit-spool-*` and `audit-read-error-*`.
  On real processes, with spool files that were write-only for 69 s, 40 of 40 entries were lost before the fix. None was lost after it, or with readable files. The log's read errors have unit tests only.
- **Cost:** While a file is unreadable, the spool accepts about 65,536 more entries in each run, and then counts as unwritable (KB17). An operator must remove a permanently damaged file.
  Each recovery from a read error of the log repeats up to 65,536 entries.
- **Failed attempts:** None.
