# Read errors at the start hid old disks from the agent

- **ID:** core4-2. **Promises:** A1, B3, A9. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Eight servers started from snapshots whose logs were unreadable for 3 s. Reads returned an overwritten value.
- **Cause:** The server reported its position after the start had added a segment, which put it ahead of the saved one. The agent also took a server without a recovering partition for harmless, although the end of the errors restores them.
- **Fix:** The server reports its position from before the start's repairs, and whether it has unreadable data. If the errors hide the log's end, the metadata keeps that position for later openings, and the agent keeps the saved one.
- **Test:** `TestReadErrorsAtTheStartHideNoOldDisk` in internal/harness/simulation; mutations `unknown-length-replaces-the-position` and `unreadable-end-is-forgotten`. The reproduction and its control pass.
- **Cost:** One byte in a Status reply, and an optional field in the metadata.
- **Failed attempts:** Reporting only the readable length was rejected on paper: current disks with read errors would count as old, and need `recover`.
