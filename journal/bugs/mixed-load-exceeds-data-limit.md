# Small patches beside large values exceed a data limit of 512 MiB

- **ID:** clients12-2. **Promises:** H8. **Status:** fixed for the measured loads.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** Under `ulimit -d` of 512 MiB, 400 callers patched records of 28 KB while 28 transferred values of 4 MiB. The gateway crashed within 21 s.
- **Cause:** Go's memory limit excludes the pages that the runtime has released, but `RLIMIT_DATA` counts them. With at most 261 MiB live, this load had 366 MiB resident and 557 MiB mapped.
  A similar fault: each parsed ETag of a condition took 16 bytes that no limit counted, or four times the header for a list of short ones.
- **Fix:** On Linux, Go's memory limit is at most half of `RLIMIT_DATA`. Parsed ETags count toward the limit of their connection.
  The margin is measured, not proven: the limits of the manual's table add up to [more than 512 MiB](combined-limits-exceed-data-limit.md) if all are reached at once.
- **Test:** `TestHeapLimitLeavesRoomUnderADataLimit`, `TestDataLimitIsTheSoftLimit` and `TestEntityTagsCountTowardTheConnectionLimit` in internal/gateway. None of them runs the load. The reproduction maps 440 to 461 MiB in three runs, and 464 MiB in one run with batch reads added.
- **Cost:** Under that limit and load, garbage collection takes 14 to 18% of the CPU time instead of 10%. There is no cost without a data limit.
- **Failed attempts:** Rejected by reasoning: a budget for small patches, because H8 promises that they never wait for memory. If they overdrew the write budget instead, a steady load of them would starve large writes.
