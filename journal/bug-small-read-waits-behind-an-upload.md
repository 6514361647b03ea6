# A small read waits behind its client's upload, even on a dead connection

- **ID:** transport5-4, gateway7-3. **Promises:** F5. **Status:** partly fixed.
- **Found by:** model-run testers of the transport's and the gateway's fixes. Release 0.3.0 has this bug too.
- **Symptom:** At 40 Mbit/s, the connections died during a Put of 2 MB. That Put and four Gets of 2 KB missed the default deadline, although UDP and new connections worked. At 8 Mbit/s it takes no fault (gateway7-3): beside one Put of 3 MB, about one Get of each of four callers fails.
- **Cause:** The client kept the dead connections for over 10 s. And every request uses an open connection, in order.
- **Fix:** The connections are [replaced after about 5 s](bug-outage-restarts-a-slow-upload.md).
- **Still open:** A Get waits for the first upload, for that replacement, and then for the repeated upload of 4 s. The reproduction still fails the Put, and one to three Gets instead of four. Its control passes. A second tester counted two to four. Nothing of gateway7-3 is fixed.
- **Test:** `TestSmallReadOvertakesAStalledUpload` and `TestSmallReadOvertakesAnUploadOnALiveConnection` in internal/transport/client, as expected failures. The first needs a dead connection, so only the second covers gateway7-3.
- **Cost:** None.
- **Failed attempts:** None. Sending lookups in datagrams beside a busy connection was not tried: the window, the repetitions and the held requests all assume that a route uses one transport at a time.
