# A damaged state file kept a workstation or a repair agent down

- **ID:** KB26. **Promises:** F4. **Status:** fixed.
- **Found by:** a model-run review of the known limits.
- **Symptom:** `get` and `repair` exited with 1 until someone deleted `cluster.map` or `revocations.list` in the state directory.
- **Cause:** Any file that did not verify was an error.
- **Fix:** A file without a valid signature counts as missing and voids the map's confirmation. A client then asks a majority of the sites before its first operation, and the next save replaces the file. Another cluster's map, or a signed file of a later format, is still an error.
- **Test:** `TestDamagedDocumentIsReplaced` and `TestStateDirectoryOfAnotherClusterIsRefused` in internal/cluster. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
