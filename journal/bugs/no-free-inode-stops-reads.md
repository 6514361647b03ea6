# A server without free inodes stopped answering reads

- **ID:** core1-3. **Promises:** S9. **Status:** fixed.
- **Found by:** a model-run tester of the core, from an earlier lead.
- **Symptom:** Six servers had free bytes and no free inode. At their next rotation each failed and reopened its storage without end.
- **Cause:** As in [disks-4](full-disk-fails-on-manifest.md), ENOSPC on a file that was not in use yet failed the whole log.
- **Fix:** That error never fails the log. Rotation and compaction are tried again at each maintenance, the last segment grows up to 1 GiB, and `status` reports a full disk.
- **Test:** `TestReadsAndWritesContinueWithoutFreeInodes` in internal/protocol/replica.
- **Cost:** None known.
- **Failed attempts:** The fix of disks-4 had covered only the manifest.
