# Paused servers take the gateway past 512 MiB

- **ID:** gateway-10. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** With eight of 40 servers paused, writes of 4 MiB took the gateway to 604 to 620 MiB.
- **Cause:** Each connection queued up to 40 MiB, with no total for the client.
- **Fix:** Connections that have delivered nothing for 400 ms share a limit of 48 MiB, beyond which they refuse requests. The same load takes 363 MiB. By reading, each still keeps what it got before it counted as stalled, so many dozens of paused servers could exceed the limit; that was not measured.
- **Test:** `TestPausedServersShareOneLimitOfUnsentBytes` in internal/transport/client. Each reproduction and its control pass on real processes. Under an `RLIMIT_DATA` of 512 MiB the reproduction fails: the gateway maps 541 to 565 MiB, of which at most 363 are resident. It was not run in a memory cgroup.
- **Cost:** A paused server may miss more writes, which anti-entropy repairs.
- **Failed attempts:** None.
