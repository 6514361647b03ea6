# An agent's outdated list of unserved partitions let old volumes serve

- **ID:** storage5-2, storage5-3. **Promises:** B3, A1, A9. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** Servers took writes on empty directories, and then returned to their volumes. Up to 95 of 100 reads returned an overwritten value.
- **Cause:** The attempted fix of [core4-3](remounted-volumes-count-as-old.md) exempted the partitions that the agent had never seen active on the replacement. A second empty start hid activations from it, and so did its own downtime.
- **Fix:** The exemption is removed. A replaced directory is old in every partition.
- **Test:** `TestReturnedDirectoryIsOldWhereItMayHaveMissedWrites` in internal/harness/simulation; mutation `replaced-disk-is-current`. Both reproductions and their controls pass.
- **Cost:** core4-3 was open again, until [terms could prove](../reinstated-directories.md) where a replacement has not served.
- **Failed attempts:** None.
