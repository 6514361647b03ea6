# No write was acknowledged at a round trip above 2 s

- **ID:** history-7. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of histories.
- **Symptom:** At 2.1 s, a `put` of three bytes had an unknown outcome after 90 s, and its error blamed the servers.
- **Cause:** An acknowledgement counted for 2 s from its request, so each had expired when it arrived.
- **Fix:** [Inspections](../../docs/protocol.md#inspections) make the window's length irrelevant to safety, so it now lasts two round trips, up to 10 s. Servers that report none count only in its first 2 s.
- **Test:** `TestWriteFinishesAtALongRoundTrip` and `TestExtendedWindowCountsNoLegacyMember`; two mutations `extended-window-*`. The reproduction and its control pass.
- **Cost:** After a slow reply, a stalled write asks its holders again less often. Requests and handshakes still time out after 5 s.
- **Failed attempts:** A longer window alone would be unsafe: an agent refills a lost disk after 2.2 s.
