# `Close` did not end a running `WaitUntilConnected`

- **ID:** edits-8. **Promises:** R10. **Status:** fixed.
- **Found by:** a model-run tester of edits.
- **Symptom:** It returned at its deadline, 30 s after `Close`.
- **Cause:** It waits for the probes, and a closed client has no timer that would expire them.
- **Fix:** Closing a route ends its probe, and the call reports that the client is closed.
- **Test:** `TestCloseEndsWaitUntilConnected` in internal/coordinator; mutation `closed-route-keeps-its-probe`. Each reproduction on real processes passes, and so does its control.
- **Cost:** None known.
- **Failed attempts:** None.
