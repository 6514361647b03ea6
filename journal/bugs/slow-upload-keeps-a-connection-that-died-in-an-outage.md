# A slow upload keeps connections that died in a short outage

- **ID:** transport6-3. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 has this bug too.
- **Symptom:** During a Put of 3.5 MB at 20 Mbit/s, the link was down for 3 s and the connections died, as when a NAT restarts. The client kept them for 30 s, so the Put missed a deadline of 35 s, in 2 of 2 runs. With a deadline of 60 s it took 49 s.
- **Cause:** On a slow link, `isDead` required [a probe that is answered in the first 1.5 s](outage-restarts-a-slow-upload.md) of the stall, and sent none later.
- **Fix:** The client [probes around every retransmission](two-outages-restart-a-slow-upload.md), so the first one after the outage decides.
- **Test:** `TestSlowUploadReplacesAConnectionThatDiedInAnOutage` in internal/transport/client; mutation `no-probe-precedes-a-retransmission`. On real processes in network namespaces, the Put takes 29 s, and failed before. Without the outage it takes 25 s, as before.
- **Cost:** None.
- **Failed attempts:** Closing the connection 10 s after the last progress, without a probe, let this Put finish in 29 s. But an outage of 11 s then restarted a slow upload.
