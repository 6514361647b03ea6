# Stalled connections take the gateway past 512 MiB, and slow callers delay large values

- **ID:** KB29. **Promises:** H8. **Status:** partly fixed.
- **Found by:** a model-run review of the journal.
- **Symptom:** 4,096 stalled PUTs with 32 KB of short header fields took 1,668 MiB. Separately, 24 uploads at the minimum rate hold all memory for large values for a minute.
- **Cause:** Only the number of connections bounded their headers and small values, and a parsed field takes far more than its text.
- **Fix:** Each connection is charged for its header fields and small values. Beyond 96 MiB in all, the one that holds the most is closed. The same load takes 346 MiB. Uploads hold at most 80 of the 96 MiB for large values, so they delay no read.
  Slow callers still delay other large uploads, and slow downloads any large value, within the documented 2 minutes. A value is written whole, so enough callers at the promised minimum rate fill any budget.
- **Test:** `TestStalledConnectionsWithFullHeadersStayWithinTheMemoryLimit` in test/e2e, and `TestSlowUploadsDoNotDelayALargeRead` in internal/gateway. `TestSlowUploadsDoNotDelayALargeWrite` is expected to fail.
- **Cost:** About 3,000 concurrent requests with bodies of 32 KiB reach the limit. Plain HTTP to an HTTPS gateway is logged and closed, without the 400 of net/http.
- **Failed attempts:** For slow callers, [gateway-limits.md](../gateway-limits.md) has the rejected options. None was tried again.

## After 0.4.0

With [one memory for all requests](../gateway-limits.md#one-memory-for-all-requests), slow downloads no longer delay uploads. It takes 39 slow uploads of 4 MiB instead of 20 to delay
another upload, and 42 slow downloads instead of 24 to delay another large read, by calculation. `GOMEMLIMIT` raises both numbers.
`TestSlowUploadsDoNotDelayALargeWrite` passes with its 24 uploads, but that only moves the limit, so `TestSlowUploadsThatFillTheMemoryDoNotDelayALargeWrite` is expected to fail.

Two fixes were rejected by reasoning. Cutting off slow transfers beyond a share would fail 100 downloads over one slow link, which now all succeed.
Spilling slow bodies to encrypted files would put them on the disk of the audit log, whose exhaustion stops every operation.

## One token cannot starve another

A class leaves a seventeenth of the shared memory free, which is 8.8 MiB. A request may now take that part, and pass the waiters of other tokens, if its own token holds no more than
the class's guaranteed part. So 42 slow uploads no longer delay a large write with another token (`TestSlowUploadsDoNotDelayALargeWriteWithAnotherToken`). The total is unchanged.

The bug stays open for callers that share the slow callers' token, and for slow callers with many tokens. A lane for fast callers was rejected by reasoning:
the gateway learns a caller's speed only by receiving its bytes, which it must then keep or refuse. Reserving memory as the bytes arrive only moves the limit.
