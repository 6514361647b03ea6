# Agents accepted the falling position of a server that was restored from a memory image

- **ID:** storage-lead-1. **Promises:** B3. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** In a simulated schedule, eight such servers stayed active without the writes since the image. It has not been shown on real processes.
- **Cause:** The agent compared positions only after a new opening.
- **Fix:** If the position falls under an unchanged boot ID, the agent makes the server incomplete at once.
- **Test:** `TestServersRestoredFromMemoryImagesStopServing` in internal/harness/simulation; mutation `falling-position-is-accepted`.
- **Cost:** None known. Such a server counts as one of the b faults until the next poll, since it cannot tell the restore from a pause. An image from an earlier opening looks like a refilled disk, and is not detected.
- **Failed attempts:** None.
