# No write is acknowledged at a round trip above 2 s

- **ID:** history-7. **Promises:** F5. **Status:** open.
- **Found by:** a model-run tester of histories.
- **Symptom:** At 2.1 s, a `put` of three bytes had an unknown outcome after 90 s, and its error blamed the servers.
- **Cause:** An acknowledgement counts for 2 s from its request, so each has expired when it arrives.
- **Fix:** None, except that the error now names the round trip. No client-side timer can fix it. A server may lose its disk just after it has acknowledged, and an agent refills it 2.2 s later from members that do not yet have the write. A client that counted the older acknowledgement would report a write that fewer than q members hold, which is the mutation `skip-ack-window-in-client`. The client cannot tell that schedule from a long route. A fix needs acknowledgements that name the server's boot ID and marks and are collected twice, which is a new protocol.
- **Test:** `TestWriteFinishesAtALongRoundTrip` in internal/harness/simulation, as an expected failure.
- **Cost:** None.
- **Failed attempts:** None in code. A longer window would only move the limit, and would be unsafe beside agents of earlier releases.
