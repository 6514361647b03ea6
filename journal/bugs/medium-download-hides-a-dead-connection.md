# Reads of at most 32 KiB kept the requests of other callers waiting on dead connections

- **ID:** transport6-2. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 shows the symptom less often.
- **Symptom:** At 3 Mbit/s, a client's connections died while three callers read 30 KB repeatedly. Gets of 2 KB missed their deadline in 10 of 14 faults, although UDP and new connections worked.
- **Cause:** A slow reply of about 5 KB postpones the timeouts of other requests, but only a later value above 32 KiB [ended the postponement](later-download-hides-a-dead-connection.md).
- **Fix:** A value of 4 KiB ends it.
- **Test:** `TestLaterDownloadsDoNotHideADeadConnection` in internal/rpc; mutation `download-of-30-kb-hides-a-dead-connection`. The reproduction fails no call in seven faults (before: in five of seven), and its control passes.
- **Cost:** None measured. Beside Gets of 10 KB at 2 Mbit/s, a Get of 1 MB takes 30 s with and without the fix. Over TLS, a smaller reply that takes over 0.1 s to arrive still postpones timeouts, in proportion to its size.
- **Failed attempts:** None.
