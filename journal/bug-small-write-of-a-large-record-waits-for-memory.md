# A small write with a request ID waits for memory if the record is large

- **ID:** gateway-lead-4. **Promises:** H8. **Status:** open.
- **Found by:** reading.
- **Symptom:** While the write budget is exhausted, a small PUT or a DELETE with an ID waits for up to 2 minutes if the current value exceeds 128 KiB.
- **Cause:** It [runs as a conditional write](bug-repeated-blind-write-erases-patch.md), which reads the current value.
- **Fix:** None.
- **Test:** `TestSmallWriteOfALargeRecordNeedsNoMemory` in internal/gateway, an expected failure.
- **Cost:** None.
- **Failed attempts:** Without its reservation, the write ran as one of the four that may outgrow theirs. Of 250 concurrent DELETEs of different records of 200 KiB, at a round trip of 20 ms, 50 then timed out. With the reservation all succeed, in 4 s.
