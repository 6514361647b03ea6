# A usage error leaves the previous version in `--version-file`

- **ID:** gateway-4. **Promises:** L3. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** After `get --timeout 30` had failed, a script replaced the record with an edit of the empty output.
- **Cause:** The command emptied the file only after its flags and arguments were parsed.
- **Fix:** Every usage error empties each `--version-file` of the command line that holds a version. Other content stays, because a missing argument can make any file the flag's value.
- **Test:** `TestUsageErrorEmptiesTheVersionFile` in test/e2e. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
