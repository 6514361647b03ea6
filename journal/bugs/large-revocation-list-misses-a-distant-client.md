# A revocation list above the size of datagrams did not reach a distant client

- **ID:** KB27. **Promises:** K4. **Status:** fixed.
- **Found by:** a model-run review, and reproduced by a model-run tester.
- **Symptom:** A gateway 260 ms away lacked a list of 2,600 serials after two polls, and kept sending values to a revoked server.
- **Cause:** An oversize request moves to TLS only when it is repeated, and a poll's repetitions ended after 250 ms.
- **Fix:** They last two of the server's timeouts longer, and still cause no reachability check.
- **Test:** `TestPollBringsALargeRevocationListToADistantClient` in internal/harness/simulation; mutation `poll-ends-within-a-round-trip`. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** Moving an oversize Exchange at once gave 6.3 dials a minute with liars in `TestTroubleDoesNotMultiplyTheLoad`, above its limit of 4, even if only once in 5 minutes for each server. That test's polls are never repeated, unlike a real client's, but with repeated polls it passes too: liars that claim oversize replies cost 1.0 dials a minute, and no lie more than 1.3.
