# Servers on empty directories confirm a key activation

- **ID:** s2write-4. **Promises:** K11. **Status:** fixed. cde44df9 has it too.
- **Found by:** a model-run tester of late mounts.
- **Symptom:** All servers run without their volumes, and no agent runs. `key activate --unpublished` exits with 0. The servers restart on their volumes, and a workstation that lacks the new key writes with the replaced one.
- **Cause:** `PublishValueKey` counts every server that has the map, also in a directory without data. [The fix of s2core-7](late-mount-drops-a-revocation.md) covers only revocation lists, also in `Reopen`.
- **Fix:** That map needs the confirmations that a revocation needs: servers on empty directories count only beside enough members with data. Every catch-up then gets the map from a source.
- **Cost:** One more round of requests. Beside too many empty members, `key activate` delivers the map, fails, and must be repeated once they have data.
- **Test:** `TestServersOnEmptyDirectoriesConfirmNoKeyActivation` in internal/admin/provision.
