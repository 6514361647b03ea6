# A burst of short header fields crashes the gateway

- **ID:** clients15-5. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** 4,096 connections sent 3,800 header fields at once, and stalled before authentication. Under `ulimit -d` of 512 MiB the gateway crashed in 11 of 11 runs.
- **Cause:** The connection limit counted an evicted connection's headers as free at once. Its goroutine held them until it ran again, behind thousands of others, and went on parsing.
- **Fix:** An evicted connection parses no further input. While evicted connections hold over 8 MiB of headers, no connection parses more.
- **Test:** `TestHeadersWaitUntilEvictedOnesAreReleased` in internal/gateway. The reproduction maps 339 and 343 MiB in two runs.
- **Cost:** During such a burst, a new request waits until the goroutines of the evicted connections have run.
- **Failed attempts:** None.
