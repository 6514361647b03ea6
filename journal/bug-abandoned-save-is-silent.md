# A command abandons the save of its state without a warning

- **ID:** transport9-2. **Promises:** L7. **Status:** open.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 does not have this bug.
- **Symptom:** With `state.lock` held or a slow fsync, `get --timeout 1s` neither saved a new map nor warned. On the slow disk each command left a temporary file.
- **Cause:** `closeWithinDeadline` returns without logging.
- **Fix:** None yet.
- **Test:** None yet.
- **Cost:** None so far.
- **Failed attempts:** None yet.
