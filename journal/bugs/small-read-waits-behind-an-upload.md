# A small read waits behind its client's upload, even on a dead connection

- **ID:** transport5-4, gateway7-3. **Promises:** F5. **Status:** fixed.
- **Found by:** model-run testers of the transport's and the gateway's fixes. Release 0.3.0 has this bug too.
- **Symptom:** At 40 Mbit/s, the connections died during a Put of 2 MB. That Put and four Gets of 2 KB missed the default deadline, although UDP and new connections worked. At 8 Mbit/s it takes no fault (gateway7-3): beside one Put of 3 MB, about one Get of each of four callers fails.
- **Cause:** The client kept the dead connections for over 10 s. And every request used an open connection, in order.
- **Fix:** The connections are [replaced after about 5 s](outage-restarts-a-slow-upload.md). While over 128 KiB of large values to a server are unanswered, the lookups of reads use datagrams. One without a reply moves to the connection once the earlier values are answered, or its message expires.
- **Test:** `TestSmallReadOvertakesAStalledUpload`, `TestSmallReadOvertakesAnUploadOnALiveConnection` and `TestLookupBehindAnUploadTakesAConnectionWhenItsMessageExpires` in internal/transport/client, and `TestReadBesideAnUploadSurvivesANewFirewall` in internal/harness/simulation; three mutations `lookup-*`. On a real gateway at 8 Mbit/s, 0 of 1,135 Gets failed (before: 8 of 690), and the slowest took 2.9 s. With dead connections, the slowest took 0.2 s (before: 9.4 s).
- **Cost:** During such an upload, a read of a value above 64 KiB needs one more round, and a firewall that has just begun to drop UDP delays a lookup until the values are answered, for up to 10 s. Without UDP, or beyond 32 lookups for one server, lookups still wait. The Put of 2 MB still needs more than the default deadline if its connections die: 4 s to notice that, and 4 s for new copies.
- **Failed attempts:** None.
