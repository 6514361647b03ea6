# A conditional write that took effect gets 412 when a proxy repeats it

- **ID:** gateway-2. **Promises:** H3, H6, C2. **Status:** fixed; see the last section.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** After a gateway was killed behind nginx, the manual's edit loop added a prescription twice.
- **Cause:** The second gateway took the first copy's version for another writer's.
- **Fix:** A write with `Maskstore-Request-Id` puts a tag before its entry in the log of winners, as a patch does. A copy whose condition is false looks for the tag in a decided log, and answers 204, 412, or 504 if the log has dropped the slot. Earlier releases carry tags forward, so no format changes. A `recover` that loses the log also loses the tags.
  Without an ID no fix exists. Take one caller whose PUT of n+1 is repeated after its response was lost, and two callers that each send that PUT, of whom the first loses its response. The gateways receive the same bytes in both histories, but the second request needs 204 in one and 412 in the other.
- **Test:** `TestRepeatedWriteIsRecognizedByItsRequestID` in test/e2e and `TestRequestIsFoundByItsTag` in internal/protocol/conditional; mutations `request-ignores-dropped-entries` and `request-trusts-undecided-tag`. `TestRepeatedWriteWithoutRequestIDSucceeds` in internal/gateway is expected to fail. The reproduction passes once its PUT carries the header. So does one run of 32 callers on 12 lists behind a default nginx, with ten kills and pauses of up to 65 s: 17,325 acknowledged edits, none lost and none twice.
- **Cost:** With an ID, a 412 takes three more reads, and a ballot after a blind write. Such a write uses two of the 255 entries of the log.
- **Failed attempts:** None. Answering 504 for equal bytes would be true, but would fail concurrent counters without any fault.

## After 0.4.0

A write without a request ID [gets 428](../http-assumptions.md#repeated-requests). `TestWriteWithoutARequestIDIsRefused` in internal/gateway replaces the expected failure.
