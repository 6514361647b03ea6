# A burst of patches makes correct servers suspects

- **ID:** 0.6 core-7. **Promises:** A9, O1, O3, F10. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Over TLS on a slow link, a client logged forged replies from up to all ten servers, and `status` exited with 1.
- **Cause:** A connection refuses a frame above the limit of its unanswered requests. The follow-up with a batch's announcements arrives after its request's reply, when a later small request had lowered the limit to 4 KiB.
- **Fix:** The limit never falls below that of a Ticket request which the connection has carried.
- **Test:** `TestReplyLimitCoversTheFollowUpOfAnAnsweredRequest` in internal/transport/client.
- **Cost:** On such a connection, a liar's frame of up to 64 KiB is refused only after its transfer.
- **Failed attempts:** None.
