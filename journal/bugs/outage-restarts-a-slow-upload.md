# The rule for dead connections restarted slow uploads in an outage, and missed dead ones on a moderate link

- **ID:** transport5-1. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes.
- **Symptom:** A Put of 3.5 MB at 8 Mbit/s never finished on a link that was down for 11 s in each 30; no release had this bug. At 40 Mbit/s, dead connections were kept beyond the default deadline, which is one cause of [transport5-4](small-read-waits-behind-an-upload.md).
- **Cause:** [That rule](large-store-keeps-a-dead-connection.md) used only time to tell a dead connection from an outage. Its 10 s after a slow upload were too short for the first case and too long for the second.
- **Fix:** On a slow link, a stalled connection is closed only if [probes show that its server was reachable](two-outages-restart-a-slow-upload.md) at the latest retransmission, and no slow upload has progressed for 4 s. A later answer proves nothing, because the kernel may not have retransmitted since the outage ended.
- **Test:** `TestSlowUploadIsAbortedOnlyIfItsServerIsReachable` in internal/transport/client; mutations `outage-restarts-a-slow-upload` and `probe-after-an-outage-counts`. The reproduction takes 68 s and 38 MB, as at 5295b29, and its control passes.
- **Cost:** On a slow link, the timeout of release 0.3.0 applies if UDP is blocked.
- **Failed attempts:** None.
