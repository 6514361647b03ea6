# A few seconds of read errors made a server delete its intact log

- **ID:** disks-3. **Promises:** B2, F3. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** After 5 s of EIO from `pread` on ten servers, each log had shrunk to 11 bytes, and all 50 records were gone.
- **Cause:** A read error counted as corruption. Values were released, a reopening sealed the segment at the first unreadable header, and compaction deleted the file.
- **Fix:** Unreadable values are not released, and an unreadable tail keeps its length in the manifest. Their partitions are incomplete with a saved mark that says why. The server retries once a second, reopens after a success, and restores each marked partition whose values all verify. Only an activation gives the data up. A directory without a readable file does not open.
- **Test:** `TestTransientReadErrorsLoseNothing` and the three tests after it, in internal/protocol/replica; six mutations in internal/harness/mutation/discards.go.
- **Cost:** A read error that ends before an agent has replaced the value costs a reopening, so the whole server catches up instead of one partition. A segment stays on disk until the partitions with unreadable values in it are active.
- **Failed attempts:** Rejected on paper: refusing to open after any read error lets one bad sector stop a server for good. Probing only the manifest misses a failing disk whose manifest is in the page cache.
