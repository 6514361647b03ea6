# A spooled request waits for the queue outside every budget

- **ID:** spool-wait. **Status:** fixed. No release has the bug.
- **Found by:** a model-run tester of the transport, in the code.
- **Symptom:** 24 connections each sent a Store of 4 MiB behind a Read whose reply they had not accepted. They held 129 MiB of the server's heap. Real processes have not shown it.
- **Cause:** `takeSpooledFrame` loaded the frame, and `HandleFrame` then waited for the connection's unsent replies.
- **Fix:** The wait precedes the load, so the frame waits on the disk.
- **Cost:** None.
- **Test:** `TestSpooledRequestStaysOnTheDiskWhileItWaitsForTheQueue` in internal/transport/server.
