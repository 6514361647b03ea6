# An older export overrode an undated one that release 0.3.0 had read from a pipe

- **ID:** import2-13. **Promises:** I10. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** A deleted order was active again, with exit code 0.
- **Cause:** That release recorded no time for a pipe.
- **Fix:** Such a row takes the time of the write that merged it.
- **Test:** `TestRowOfAPipeWithoutATimeTakesThatOfItsWrite` in internal/admin/bulk; mutation `old-pipe-has-no-time`. The find's reproduction and its
  control pass.
- **Cost:** None known. A statement of that release that changed no list gets an earlier time, or none.
- **Failed attempts:** None.
