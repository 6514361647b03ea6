# A small write with a request ID waits for memory if the record is large

- **ID:** gateway-lead-4. **Promises:** H8. **Status:** fixed; see the last section.
- **Found by:** reading.
- **Symptom:** While the write budget is exhausted, a small PUT or a DELETE with an ID waits for up to 2 minutes if the current value exceeds 128 KiB.
- **Cause:** It [runs as a conditional write](repeated-blind-write-erases-patch.md), which reads the current value.
- **Fix:** Four small PUTs or DELETEs at a time have memory of their own for the current value. Further ones wait as before. No budget covers all: each must decrypt the whole value for its provenance, and 512 operations would hold 2 GiB.
- **Test:** `TestSmallWriteOfALargeRecordNeedsNoMemory` and `TestFourSmallWritesOfALargeRecordNeedNoMemory` in internal/gateway. `TestFiveSmallWritesOfALargeRecordNeedNoMemory` is expected to fail. On real processes at a round trip of 200 ms, a DELETE behind six patches of 4 MB records takes 2.9 s instead of 10.8 s.
- **Cost:** The budgets grow by 18 MiB.
- **Failed attempts:** Without its reservation, the write ran as one of the four that may outgrow theirs. Of 250 concurrent DELETEs of different records of 200 KiB, at a round trip of 20 ms, 50 then timed out. With the reservation all succeed, in 4 s.

## After 0.4.0

Such a write reserves the [stated size](../gateway-limits.md#the-size-of-a-value) of the current value as a read does, so large writes no longer delay it.
Under ballots an unconditional one does not read that value at all. `TestFiveSmallWritesOfALargeRecordNeedNoMemory` is an ordinary test.
A write that does read a large value waits, like a GET of it, while other large reads hold their memory.
