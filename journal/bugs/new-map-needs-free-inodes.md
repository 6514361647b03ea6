# Without free inodes, a new map stopped all reads

- **ID:** core4-4. **Promises:** S9. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Six servers had no free inode. After `key activate` they failed and reopened their storage without end.
- **Cause:** A map must be durable before it applies, and each change of the manifest created two files.
- **Fix:** The two temporary files exist permanently. Each change frees the inodes of the old copies, and creates the files again at once.
- **Test:** `TestNewMapsNeedNoFreeInode` in internal/protocol/replica. The reproduction and its control pass.
- **Cost:** Two empty files. Another program can take an inode between the rename and the creation; the server then retries every second.
- **Failed attempts:** None.
