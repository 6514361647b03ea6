# A nearly full former member fails a run of `recover`

- **ID:** core13-2. **Promises:** F3. **Status:** fixed.
- **Found by:** a model-run tester of the core. It is a regression of the fix for core10-2.
- **Symptom:** A former member with 16 KiB of free space reopened its storage during `recover`, which exited with 1. A second run succeeded.
- **Cause:** The list of the partitions that the recovery had read added 15 KB to the manifest, and a full disk failed the replica when it saved that list.
- **Fix:** The metadata has one bit for each partition instead. A full disk defers that change, because its loss only requires another `recover`. A returned disk must still save it at once.
- **Test:** `TestFormerMemberOnAFullDiskSavesReadPartitionsLater` and `TestReadPartitionsAddLittleMetadata` in internal/protocol/replica.
- **Cost:** None. With 16 KiB free, the manifest still outgrew one block, so the server reopened its storage once for the map that ends the suspension; `recover` succeeded.
- **Failed attempts:** None.
