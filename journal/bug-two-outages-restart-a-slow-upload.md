# Two outages in quick succession restart a slow upload

- **ID:** transport6-1. **Promises:** F5. **Status:** open.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 does not have this bug.
- **Symptom:** During a Put of 3.5 MB at 8 Mbit/s, the link was down for 1 s, up for 0.5 s, and down for 4.5 s. The Put needs 45 s, but ended with `ErrOutcomeUnknown` after 60 s, in 4 of 4 runs. It succeeds if the first outage lasts 1.7 s.
- **Cause:** [One answered probe](bug-outage-restarts-a-slow-upload.md) in the first 1.5 s counts for the whole stall, although the path is down again at the kernel's next retransmission. `isDead` then closes live connections.
- **Fix:** None. The rule stays, because [the bug that it fixes](bug-large-store-keeps-a-dead-connection.md) needs no such timing.
- **Test:** `TestSlowUploadSurvivesTwoOutages` in internal/transport/client, as an expected failure.
- **Cost:** None.
- **Failed attempts:** None. Requiring a second answered probe would keep more [dead connections](bug-slow-upload-keeps-a-connection-that-died-in-an-outage.md). An untried rule for both bugs is to probe throughout the stall, and to close the connection once a retransmission is lost between two consecutive answered probes.
