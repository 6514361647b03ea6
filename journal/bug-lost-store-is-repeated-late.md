# Packet loss slows small writes more than in 0.3.0

- **ID:** transport2-4. **Promises:** none strictly; N11 is nearest. **Status:** open.
- **Found by:** a model-run tester of the client's fixes.
- **Symptom:** With two paused servers and 12% loss, the median write of 2 KB takes 0.26 to 0.39 s instead of 0.06 to 0.09. No call failed.
- **Cause:** In part, it is the cost of [the fix for slow links](bug-slow-upload-is-aborted.md): until a later message is answered, a repetition waits as if the link had 64 KiB/s. The rest is not diagnosed.
- **Fix:** None. The client would need to remember its link's speed.
- **Test:** `TestLostStoresAreRepeatedWithinAFewRoundTrips` in internal/harness/simulation, as an expected failure: 0.37 s, against 0.10 at 5295b29.
- **Cost:** None.
- **Failed attempts:** None.
