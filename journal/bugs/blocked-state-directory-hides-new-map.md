# A blocked `state_directory` hides new maps and revocations from a client

- **ID:** gateway7-2, gateway-lead-5. **Promises:** F5, K4. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes; the second by reading. Release 0.3.0 fails the reproduction too.
- **Symptom:** With that file system frozen, a gateway answered 503 from the second new map until the thaw. In a Go test, a client also stopped its polls, which bring revocations and renew cookies.
- **Cause:** A save held the store's mutex during disk I/O, and the installation of a map in memory needed it. The poll loop itself ran the saves.
- **Fix:** A save holds another mutex during disk I/O, and afterwards merges what arrived meanwhile, which the next save persists. The administrator's durable changes hold both mutexes. The periodic saves have their own goroutine.
- **Test:** `TestBlockedDirectoryDelaysNoUpdateInMemory` and `TestBlockedSaveMergesTheMapOfAnotherProcess` in internal/cluster, and `TestBlockedSaveStopsNoPoll` in internal/coordinator; mutations `save-discards-a-concurrent-map`, `concurrent-map-counts-as-saved` and `poll-waits-for-the-save`. The reproduction and its control pass.
- **Cost:** While the directory is blocked and the saved confirmation is over an hour old, each poll can leave one waiting goroutine.
- **Failed attempts:** None.
