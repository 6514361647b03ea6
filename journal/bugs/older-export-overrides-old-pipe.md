# An older export overrode an undated one that release 0.3.0 had read from a pipe

- **ID:** import2-13, clients4-13. **Promises:** I10. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** A deleted order was active again, with exit code 0.
- **Cause:** That release recorded no time for a pipe.
- **Fix:** Such an export may be as new as the start of that release's last command, which the source's state has. The first command after the upgrade
  saves that time. It applies to rows, rivals, open conflicts and complete exports.
- **Test:** `TestOlderExportOverridesNoPipeOfAnEarlierRelease` in internal/admin/fhirimport; mutations `old-pipe-has-no-time` and `old-pipe-is-no-rival`.
  The find's reproduction and its control pass.
- **Cost:** An export from before that command is `unknown-order` where it changes a resource of such a pipe. The state has one more field, which
  release 0.3.0 ignores.
- **Failed attempts:** The time of the row's last write is too early if the pipe changed no list, and covers neither a rejected pipe nor a resource
  that it omitted.
