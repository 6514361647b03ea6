# Paused servers take the gateway past 512 MiB

- **ID:** gateway-10. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** With eight of 40 servers paused, writes of 4 MiB took the gateway to 604 to 620 MiB.
- **Cause:** Each connection queued up to 40 MiB, with no total for the client.
- **Fix:** Connections that have delivered nothing for 400 ms share a limit of 48 MiB. A connection also refuses large values once others have sent 96 MiB while it sent nothing. Values that wait for a connection share 64 MiB, and each large frame has a buffer of its own.
- **Test:** `TestPausedServersShareOneLimitOfUnsentBytes`, `TestLaggingConnectionRefusesLargeValuesAtOnce` and `TestUnconnectedServersShareOneLimitOfHeldBytes` in internal/transport/client; `TestQueuedLargeFramesAreNotCopiedAgain` in internal/transport/tlsconn. The reproduction passes, also [under a limit](../gateway-limits.md#under-a-limit-and-behind-nginx).
- **Cost:** A paused server may miss more writes, which anti-entropy repairs.
- **Failed attempts:** With only the first limit, 64 callers or 20 paused servers still crashed the gateway under that limit. The first run under it failed for another reason too: it was a build with cgo, and a static one passed.
