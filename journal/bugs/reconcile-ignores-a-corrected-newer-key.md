# `cluster reconcile` ignores a corrected `--newer-key`

- **ID:** s3erase-3. **Promise:** M9. **Status:** fixed. The flag is new since [s2ops-13](reconcile-activated-the-older-key.md).
- **Found by:** a model-run tester of erasure and the administrator's commands.
- **Symptom:** A run with the wrong `--newer-key` fails in an outage. The next run names the right key, exits with 0, and activates the wrong one. `key activate` then refuses the right key for good.
- **Cause:** The first run saves the merged secrets before it contacts a server. `MergeForkedValueKeys` ignores the flag once the file has the other copy's keys.
- **Fix:** Whenever `--newer-key` is set, that key's copy must have the newest one, or the command refuses.
- **Test:** `TestRepeatedMergeFollowsACorrectedNewerKey` in internal/envelope.
- **Cost:** The administrator must take the merged keys out of the file first.
