# Large reads failed for a minute after an overload

- **ID:** 0.6 stress-4. **Promises:** F5, H8. **Status:** fixed.
- **Found by:** a model-run tester of stress and transport.
- **Symptom:** 64 callers read values of 4 MiB from 160 servers over 100 Mbit/s. None of 253 reads succeeded, single reads failed for 60 s afterwards, and the gateway reached 640 MiB.
- **Cause:** Each slow read asked further members for the whole value, and nothing ended those downloads when it gave up.
- **Fix:** Further downloads need room in the client's [budget](../abandoned-transfers.md), and a slow reply that nobody awaits closes its connection. Then 22 of 251 reads succeeded during the overload, the first one after it took 0.8 s, and the gateway peaked at 369 MiB.
- **Tests:** `TestSecondCopiesOfDownloadsShareOneBudget` in internal/coordinator/engine, and `TestSlowDownloadIsAbortedOnlyIfItIsAbandoned` in internal/transport/client.
- **Cost:** A handshake for each such connection. At b=2, three reads of 4 MiB can hedge at a time. The 22 reads used under a third of the link, because first downloads still share it until their deadlines.
