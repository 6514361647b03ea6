# One caller's large reads kept the requests of others waiting on dead connections

- **ID:** transport5-2. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. No release had this bug.
- **Symptom:** After a client's connections had died, Gets of 2 KB missed their deadline in 8 of 20 faults, while Gets of 4 MB succeeded on new connections.
- **Cause:** [Any slow download](slow-read-fills-the-link.md) postponed the timeouts of all requests and connections, even one that was requested long after them.
- **Fix:** The postponement ends once a value of [at least 4 KiB](medium-download-hides-a-dead-connection.md) has arrived that was requested after the timeout was due.
- **Test:** `TestLaterDownloadsDoNotHideADeadConnection` in internal/rpc; mutation `later-download-hides-a-dead-connection`. The reproduction fails no call in ten faults.
- **Cost:** None known. A dead connection still lasts for up to two such downloads longer than in release 0.3.0.
- **Failed attempts:** None.
