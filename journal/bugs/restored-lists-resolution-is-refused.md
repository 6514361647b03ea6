# The documented resolution of `restored-lists` was a usage error

- **ID:** tools2-9. **Promises:** none. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** `import --source north` without a file exited with 2, and the conflict stayed open.
- **Cause:** The manual described what the internal function accepts. The command has always required an input, so that an empty file list of a script is an error.
- **Fix:** The manual says to repeat the source's last import. The command is unchanged.
- **Test:** No new test, since no code changed. The reproduction follows the manual's text; it and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
