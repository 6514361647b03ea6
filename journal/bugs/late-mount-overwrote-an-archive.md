# A volume that was mounted under a running agent lost its archive

- **ID:** s2ops-16. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** An agent started 5 s before its archive's volume was mounted. `status` succeeded, and after the next restart the archive did not open.
- **Cause:** The agent created a database in the empty mount point. Pebble creates and removes its files by path, so it then replaced the volume's files with the same numbers.
- **Fix:** The database removes and renames files through a descriptor of the directory that it has opened, and truncates none. Around each opening of a file it checks that the path still names that directory. Otherwise the archive stops, which `status` reports within 5 s.
- **Test:** `TestVolumeThatIsMountedUnderARunningArchiveStaysUnchanged` in internal/history/archive.
- **Cost:** The agent needs a restart after such a mount. The values that were written and replaced until then are not in the volume. A new archive's directory has mode 0700.
- **Rejected:** Continuing in the hidden directory. The history would be split without a report, and would fill the wrong disk.
