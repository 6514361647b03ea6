# A second recovery readmitted directories that had missed the first

- **ID:** core3-1. **Promises:** T6, T7, B3. **Status:** fixed.
- **Found by:** a model-run tester of the later fixes of `recover`.
- **Symptom:** Their dropped version replaced an acknowledged write, and every command exited with 0.
- **Cause:** A directory may return while a suspension lasts, because no client has written since. The server compared the last suspension's end with its new minimum epoch, not with the directory's.
- **Fix:** No suspension may have ended since the directory's epoch.
- **Test:** `TestLaterRecoveryReadmitsNoDirectoryThatMissedAnEarlierOne` in internal/harness/simulation; mutation `later-recovery-readmits-a-directory`.
- **Cost:** None.
- **Failed attempts:** None.
