# Two outages in quick succession restart a slow upload

- **ID:** transport6-1. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 does not have this bug.
- **Symptom:** During a Put of 3.5 MB at 8 Mbit/s, the link was down for 1 s, up for 0.5 s, and down for 4.5 s. The Put needs 45 s, but ended with `ErrOutcomeUnknown` after 60 s, in 4 of 4 runs. It succeeds if the first outage lasts 1.7 s.
- **Cause:** [One answered probe](outage-restarts-a-slow-upload.md) in the first 1.5 s counted for the whole stall, although the path was down again at the kernel's next retransmission. After an outage of over 10 s, the link also counted as fast until the upload had progressed twice.
- **Fix:** On a slow link, a connection is dead only if its latest retransmission was lost between two consecutive answered probes. The client sends two or three probes around each retransmission, so they back off with the kernel. A stall does not age the knowledge that the link is slow.
- **Test:** `TestSlowUploadSurvivesTwoOutages`, with 228 schedules, `TestSlowUploadSurvivesAnOutageJustAfterItResumes` and `TestProbesOfAStalledUploadBackOff` in internal/transport/client; mutations in `transfers.go`. On real processes in network namespaces, the Put takes 45 s and 37 MB (before: 59 s and 53 MB; without an outage: 37 s and 37 MB).
- **Cost:** A lost probe keeps a dead connection until the next retransmission. An outage that fits between two probes, 0.4 s apart, and covers a retransmission after 4 s of stall, still looks like a dead connection.
- **Failed attempts:** None.
