# After a change of the client's IP address, a slow upload kept its dead connections

- **ID:** transport8-2. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 fails the reproduction too.
- **Symptom:** At 20 Mbit/s, a put of 3.5 MB missed a deadline of 35 s if the address changed after 5 s.
- **Cause:** [The rule for dead connections](two-outages-restart-a-slow-upload.md) took the time of the latest retransmission from `tcpi_last_data_sent`. A retransmission that fails for lack of a route does not update that.
- **Fix:** The poll that sees the kernel's timeout change dates the retransmission.
- **Test:** `TestSlowUploadIsAbortedOnlyIfItsServerIsReachable` in internal/transport/client, whose model of the kernel reports only the timeout; mutation `later-retransmission-is-not-noticed`. Changing an address needs root, so no Go test does. The reproduction succeeds after 25 s.
- **Cost:** The time is exact only to 0.2 s.
- **Failed attempts:** None.
