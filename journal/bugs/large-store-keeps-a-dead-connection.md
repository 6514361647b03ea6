# A large Store kept a dead connection open beyond every default deadline

- **ID:** clients4-15. **Promises:** F5. **Status:** fixed.
- **Found by:** reading, and then a model-run tester of clients on real processes.
- **Symptom:** If a client's connections died at a Store of 4 MB, that write failed, and so did small reads of other records, although UDP and new connections worked.
- **Cause:** A large value may be silent for half of its timeout, which allows for n copies at 64 KiB/s. Later requests use the open connection, and wait behind it.
- **Fix:** The client closes a connection on which the kernel has retransmitted for 4 s without any acknowledgement. A paused server or a full proxy causes no retransmission. On a slow link it [also needs an answered probe](outage-restarts-a-slow-upload.md).
- **Test:** `TestDeadConnectionOfTheLargestValueIsReplacedWithinSeconds` in internal/transport/client; mutation `lost-segments-abort-nothing`. The reproduction fails no call, and those of [slow uploads](slow-upload-is-aborted.md) still pass.
- **Cost:** An outage restarts an upload on a fast link. The rule needs Linux and a plain TCP connection. Elsewhere, the former timeout applies.
- **Failed attempts:** At first one interval with partial progress counted as a slow upload. The interval in which a connection dies is one, so the reproduction still failed in one of three faults.
