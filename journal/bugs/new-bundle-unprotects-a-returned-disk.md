# A new bundle removed the protection of a returned disk

- **ID:** recovery8-2. **Promises:** T6. **Status:** fixed.
- **Found by:** a model-run tester of recovery.
- **Symptom:** An original disk in a host with a new bundle lost its copies when the suspension ended.
- **Cause:** The server installed the bundle's map before it had noted which partitions have records.
- **Fix:** It notes them first.
- **Test:** `TestNewBundleKeepsUnreadCopies` in internal/harness/simulation.
- **Cost:** With a bundle from after the suspension, such a server refuses to start until it is emptied.
- **Failed attempts:** None.
