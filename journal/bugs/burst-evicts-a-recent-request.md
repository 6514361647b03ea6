# A burst evicts a request's ID before its caller repeats it

- **ID:** writes-lead-1. **Status:** fixed.
- **Found by:** a model-run tester, who saw a burst record 1,024 requests of one record in 2 s.
- **Symptom:** A caller repeats a PATCH or an unconditional write after a timeout of 10 s. If the record has had 1,024 other requests since the first copy, the request takes effect twice. A request with one ETag gets an unknown outcome instead.
- **Cause:** The request table keeps at most 1,024 entries, whatever their age. An ID may have any format, so an evicted ID looks like a new one.
- **Fix:** An entry that is evicted early leaves its ID and outcome for the rest of its 15 minutes, unless the horizon protects its request. A record that retains about 130,000 such requests refuses further ones. [The design](../retained-request-ids.md) has the options.
- **Test:** `TestRequestIsRecognizedAfterABurstHasFilledItsTable` in internal/protocol/proposer, and `TestFullTableRefusesOnlyRequestsWithoutAnAnchor`; `TestRepeatedRequestsKeepTheirStatusAfterABurst` in test/e2e.
