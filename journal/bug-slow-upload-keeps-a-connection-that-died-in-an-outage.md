# A slow upload keeps connections that died in a short outage

- **ID:** transport6-3. **Promises:** F5. **Status:** open.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 has this bug too.
- **Symptom:** During a Put of 3.5 MB at 20 Mbit/s, the link was down for 3 s and the connections died, as when a NAT restarts. The client kept them for 30 s, so the Put missed a deadline of 35 s, in 2 of 2 runs. With a deadline of 60 s it took 49 s.
- **Cause:** On a slow link, `isDead` requires [a probe that is answered in the first 1.5 s](bug-outage-restarts-a-slow-upload.md) of the stall, and sends none later.
- **Fix:** None. [The bug of two outages](bug-two-outages-restart-a-slow-upload.md) describes an untried rule.
- **Test:** `TestSlowUploadReplacesAConnectionThatDiedInAnOutage` in internal/transport/client, as an expected failure. A fix must also change `TestSlowUploadIsAbortedOnlyIfItsServerIsReachable`: it requires a stalled connection to last a minute after an outage, although a live one needs only the time until the next retransmission.
- **Cost:** None.
- **Failed attempts:** Closing the connection 10 s after the last progress, without a probe, let this Put finish in 29 s. But an outage of 11 s then restarted a slow upload.
