# After one failed download, every server sends the revocation list at once

- **ID:** s3spool-1. **Promises:** F5. **Status:** open.
- **Found by:** a model-run tester of the transport.
- **Symptom:** A workstation behind 10 Mbit/s had missed a revocation, and the list had 1.1 MB. `get` took 1 to 2 s. When the first server to answer lost its large TCP packets, `get` mostly exited with 4 after 10 s, and release 0.6.0 succeeded.
  With 30 sites, a first server that closed its connection had the same effect after a reboot. No list was saved then, so the next call failed too. Release 0.6.0 fails there as well.
- **Cause:** `DownloadGate` admits one download for each version. Its timeout or its failure releases every waiting exchange, including the duplicates of each round of the confirmation. After a stall, they share the link for the remaining half of the timeout.
- **Rule that would fix it:** A failed or stalled download admits only the next server, and each server has at most one waiting exchange. Replace a download that makes no progress well before half of the timeout.
- **Test:** `TestStalledDownloadOfAListIsFollowedByOneDownloadAtATime` in internal/coordinator is an expected failure.
