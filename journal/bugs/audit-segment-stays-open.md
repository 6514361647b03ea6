# An audit segment stayed open after its directory had returned

- **ID:** 0.6 listed-27. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** After the audit directory was moved away and back, the segment that had been open kept its suffix `.open` until the gateway restarted. An archiver skips such a file.
- **Cause:** The gateway tried to rename the segment once, while the directory was missing.
- **Fix:** Before it creates a segment, the gateway closes every open one of its own run.
- **Test:** `TestSegmentIsClosedAfterItsDirectoryReturns` in internal/audit.
- **Cost:** One listing of the directory for each new segment.
- **Failed attempts:** None.
