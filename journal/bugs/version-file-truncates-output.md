# `--version-file /dev/stdout` erases the value

- **ID:** gateway-15. **Promises:** L2. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** The redirected output held only the version. `/dev/stderr` erased a log, and a named pipe hung.
- **Cause:** The path was opened and truncated twice.
- **Fix:** It is opened once, and not at all if it is standard output or standard error.
- **Test:** `TestVersionFileMayBeAnOutputStream` in test/e2e. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
