# `Open` and `Close` waited for a blocked state directory without a limit

- **ID:** transport-lead-7. **Promises:** R10, F5. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** In Go tests, `Open` and `WaitUntilConnected` ignored the end of their context while a read or a save was blocked. `Close` neither returned nor closed the connections.
- **Cause:** They ran the disk I/O on the caller's goroutine, or waited for the background task that did.
- **Fix:** `Open` fails when its context ends, and closes the client if that opens later. It never goes on without the directory, which may hold a newer map or revocations. `WaitUntilConnected` waits for its save until its context ends. `Close` waits for 10 s, and then logs a warning.
- **Test:** `TestOpenEndsWithItsContextWhileTheStateDirectoryIsBlocked` in the root package, with a FIFO, and `TestBlockedSaveOutlastsNoCall` in internal/coordinator; mutation `close-waits-for-a-blocked-save`. Neither uses a frozen file system.
- **Cost:** The blocked goroutine outlives the call. A process that exits then loses that save, as in a crash.
- **Failed attempts:** None.
