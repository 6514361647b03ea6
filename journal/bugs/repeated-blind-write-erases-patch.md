# A blind write that a proxy repeats takes effect twice

- **ID:** gateway2-2. **Promises:** F1, B5, H1. **Status:** fixed; see the last section.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** A gateway paused between storing a PUT and its response. Another caller patched that value. After 60 s nginx repeated the PUT on a second gateway, which erased the patch. Every response was 204.
- **Cause:** A blind write leaves no trace of its request ID, so the second gateway cannot distinguish the copy from a new write.
- **Fix:** With `Maskstore-Request-Id`, a PUT or DELETE that names no version runs as a conditional write, whose tag in the log of winners is the ID alone. Each copy first [looks in all four logs](../../docs/conditional-writes.md#the-request-table). That also covers `If-Match: *`, `If-None-Match` and lists of ETags. The examples send the header with their conditional writes. The manual's nginx configuration repeats nothing and adds no ID, so that plain PUTs keep their two round trips.
  Without an ID no fix exists. Take the history PUT v, PATCH, and a repetition of that PUT, and the history PUT v, PATCH, and a new PUT v that reverts the patch. The gateways receive the same bytes in both, and nginx marks no repetition. The last request must write in one history, and must not in the other.
  With an ID, a copy takes effect again once the log has dropped its tag, after 85 to 253 further conditional writes, or after `settle` or `recover`. It cannot get 504 instead: a forgotten ID looks like a new one, so every write of a much-edited record would get it. Only a record of every ID ever used would close that, and the store cannot remove records.
- **Test:** `TestRepeatedWriteWithoutAnETagTakesEffectOnce` in test/e2e, and `TestCopiesTakeEffectOnceInRandomSchedules` in internal/protocol/conditional; the mutations `copy-*` of internal/harness/mutation/gateway.go. The unchanged reproduction, in which nginx repeats the PUT and adds an ID, and its control pass. So does a run of four copies of each PUT through three gateways, with 24 kills and pauses: all 1,391 later writes through a gateway of release 0.3.0 stayed. `TestRepeatedBlindWriteWithoutRequestIDTakesEffectOnce` and `TestCopyIsFoundAfterTheLogHasDroppedIt` are expected to fail.
- **Cost:** Such a write takes 9 to 16 round trips instead of two, by count: 282 against 52 ms in one run at a round trip of 20 ms. Those of one record [through different gateways](puts-with-request-ids-collapse.md) take turns. They fail if the record cannot be read. A copy whose version has been replaced gets `ETag: "replaced"`, because the log does not keep slots.
- **Failed attempts:** The first change was only `proxy_next_upstream off` in the manual. Rejected by reasoning: a second record that pins each request's version, which backups would list and which starves on a contended record; and bits of the slot in the tag, which would let unrelated entries match.

## After 0.4.0

A write without a request ID [gets 428](../http-assumptions.md#repeated-requests). `TestWriteWithoutARequestIDIsRefused` in internal/gateway replaces the expected failure.
The manual states [how long an ID is remembered](../../docs/http-api.md#how-long-an-id-is-remembered).
