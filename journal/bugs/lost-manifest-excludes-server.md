# After a recovery, a server that lost its manifests refused every map

- **ID:** core2-2. **Promises:** A1, F3, T6. **Status:** fixed.
- **Found by:** a model-run tester of the fixes of `settle` and `recover`.
- **Symptom:** The server claimed to have missed the recovery, although it might hold the last copies.
- **Cause:** Without a manifest it has the map of its bundle, which is below its minimum epoch.
- **Fix:** A directory that is wholly incomplete is not refused. Reads ignore its versions, and its catch-up checks them. The rule that deleted a copy ahead at a recovery's map had the same flaw, and is removed.
- **Test:** `TestServerWithoutManifestsReturnsAfterARecovery` in internal/harness/simulation; mutation `lost-manifest-excludes-a-server`. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
