# The check of a silent server delays the fallback to TLS by 19 s

- **ID:** simulator-4. **Promises:** N6, F5. **Status:** fixed.
- **Found by:** the simulator, seed 121259575 with `--patches`.
- **Symptom:** One server was silent, and a firewall dropped datagrams above 1,132 bytes. A Store of 2 KB took 19 s.
- **Cause:** The Store got no reply, which looks like an outage, in which a client dials once in 15 to 20 s. That interval counts from the silent server's latest check, although others had answered then.
- **Fix:** The first dial of an outage does not wait for such a check. That applies to one dial a minute, because liars can imitate the case.
- **Test:** `TestCheckOfASilentServerDoesNotDelayTheFirstDialOfAnOutage` in internal/transport/client. It has not run on real processes.
- **Cost:** At most one more dial a minute.
- **Failed attempts:** In `dialLocked`, not starting the interval for a server with `silentAloneSince` while others answer fixed the seed. But `TestTransportRarelyDialsLiarsWhileItStalls` then had up to 35 dials, and allows 30. With `hasFailedAlone` instead, that test passed and the seed failed.
