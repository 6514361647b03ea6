# Short runs grew the audit spool until the gateway could not start

- **ID:** clients15-3. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** After 10 or 11 short runs of 60,000 reads, the spool had 125 to 137 MiB, and each start exceeded 512 MiB of memory.
- **Cause:** Each start reset the active file's age and line count, so no file was emptied. A restore after a rotation also added every restored entry to the spool again.
- **Fix:** A start continues in the newer file, and counts its lines from the first that is as new as every entry of the other file.
  A save adds at most the newest 65,536 lines; a restore still appends every entry to the log. A start holds one copy of the files in memory.
- **Test:** `TestRestartsDoNotGrowTheSpool` and `TestRestartKeepsTheNewerSpoolFile` in internal/gateway; the mutations `audit-spool-*`.
  Over the reproduction's 14 runs, the spool had at most 27 MiB, and a start took at most 118 MiB. Its control had 25 and 101 MiB.
- **Cost:** If a start restores over 65,536 entries, the next start may repeat them.
  The [limit for an unreadable file](unreadable-audit-spool-is-erased.md) still applies per run.
  So restarts still grow a spool with a permanently unreadable file. That remains open as clients15-3b: `TestRestartsDoNotGrowASpoolWithAnUnreadableFile` in internal/gateway is expected to fail.
- **Failed attempts:** None. Restoring only the newest 65,536 entries was rejected, because it drops those of a file that was unreadable.

## After 0.4.0

clients15-3b is fixed: the gateway [writes no spool](../audit-log.md#segment-files), and only replays an existing one.
`TestRestartsDoNotGrowASpoolWithAnUnreadableFile` in internal/audit is an ordinary test.
