# The check of a silent server delays the fallback to TLS by 19 s

- **ID:** simulator-4. **Promises:** N6, F5. **Status:** open.
- **Found by:** the simulator, seed 121259575 with `--patches`.
- **Symptom:** One server was silent, and a firewall dropped datagrams above 1,132 bytes. A Store of 2 KB took 19 s.
- **Cause:** The Store got no reply, which looks like an outage, in which a client dials once in 15 to 20 s. That interval counts from the silent server's latest check, although others had answered then.
- **Fix:** None.
- **Test:** `TestCheckOfASilentServerDoesNotDelayTheFirstDialOfAnOutage` in internal/transport/client, as an expected failure. It has not run on real processes.
- **Cost:** None.
- **Failed attempts:** In `dialLocked`, not starting the interval for a server with `silentAloneSince` while others answer fixed the seed. But `TestTransportRarelyDialsLiarsWhileItStalls` then had up to 35 dials, and allows 30. With `hasFailedAlone` instead, that test passed and the seed failed.
