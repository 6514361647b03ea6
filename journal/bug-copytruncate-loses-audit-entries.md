# `copytruncate` can lose audit entries

- **ID:** KB17. **Promises:** H13. **Status:** open.
- **Found by:** a model-run review of the journal.
- **Symptom:** Entries between the copy and the truncation are lost if the gateway crashes before it notices the truncation, or if the copy takes over 30 s.
- **Cause:** The rotation destroys synced entries, whose only other copy is in the gateway's memory.
- **Fix:** None is possible with one file, because the gateway cannot see the copy or delay the truncation. Rotation by renaming loses nothing, and [a power loss no longer does](bug-audit-entry-not-synced.md).
- **Test:** `TestCopyAndTruncateBeforeACrashLosesNoEntry` in internal/gateway is expected to fail.
- **Cost:** None known.
- **Failed attempts:** None. A second, private log would double the fsyncs of every request.
