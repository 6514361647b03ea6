# Stalled uploads, small patches and large values together exceed a data limit of 512 MiB

- **ID:** clients12-lead-2. **Promises:** H8. **Status:** fixed; see the last section.
- **Found by:** a model-run tester of the gateway, as a lead, and reproduced after the fix of [clients12-2](mixed-load-exceeds-data-limit.md).
- **Symptom:** 3,000 callers with a token stall in uploads of 32 KiB, beside the load of clients12-2. Under `ulimit -d` of 512 MiB the gateway crashes.
  Without the limit, one run had 466 MiB resident and 569 MiB mapped. Without the large values it survives.
- **Cause:** The gateway's limits are independent, and add up to more than its heap limit. Small patches reserve nothing. This load keeps about 380 MiB live.
- **Fix:** None. Give such a gateway more memory.
- **Test:** `TestFullConnectionsAndLargeWritesFitInTheHeapLimit` in internal/gateway, an expected failure. It has the stalled and the large uploads, without the patches.
- **Failed attempts:** Each crashed in every run, and was undone.

  | Change | Runs | Most MiB live |
  |---|---|---|
  | The memory of connections counts toward the write budget | 2 | 372 |
  | It counts toward every budget | 2 | 329 |
  | Small bodies are allocated once, at their declared size | 1 | 330 |
  | The last two together | 2 | 293 |

  A later attempt lowered `maxConnectionBytes` from 96 to 32 MiB. A rewritten reproduction, which crashed the unchanged gateway after 6 s, still crashed it in 1 of 3 runs of 40 s.
  With 3,600 stalled uploads of 6 KiB, which stay below that limit, it crashed in 3 of 3. H9 rules out a lower limit on connections, and H8 a wait for small patches.
  The expected-failure test passed with this change, so it cannot confirm a fix by itself.

  With the fixes for [evicted requests](waiting-batches-exceed-memory.md) and [evicted headers](header-burst-exceeds-memory.md), the load still crashed the gateway in 2 of 2 runs.

## After 0.4.0

All requests, small patches included, [reserve from one total](../gateway-limits.md#one-memory-for-all-requests), which the connections reduce.
`TestFullConnectionsAndLargeWritesFitInTheHeapLimit` is an ordinary test, and `BenchmarkGatewayAtAllLimits` in test/e2e runs the whole load under `ulimit -d`.
The cost is that a small patch can now wait for memory behind other small operations, and gets 503 after 1 s.
