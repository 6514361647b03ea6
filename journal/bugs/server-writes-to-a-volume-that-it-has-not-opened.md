# A server could change files of a volume that it had not opened

- **ID:** unpinned-directory. **Promises:** A1, S4. **Status:** fixed. **Found by:** a model-run tester of the core, by reading. It was shown only in a unit test.
- **Symptom:** A volume is mounted over the directory of a running server. The server could then replace its manifests, truncate or remove a segment, or replace a side file.
- **Cause:** The log checked that its head was still linked, and then used paths. Side files had no check.
- **Fix:** The log creates, renames and removes files through a handle of the directory that it has locked. It checks the directory after each opening of a file and each sync.
- **Test:** `TestLogChangesNoFileOfADirectoryThatHasReplacedItsOwn` in internal/storage.
- **Cost:** One file descriptor, and one `stat` for each opened file.
- **Rejected:** A second check before the renames. A mount after it would rename the volume's empty `MANIFEST.new` over its manifest.
