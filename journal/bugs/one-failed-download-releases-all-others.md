# After one failed download, every server sends the revocation list at once

- **ID:** s3spool-1. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport.
- **Symptom:** A workstation behind 10 Mbit/s had missed a revocation, and the list had 1.1 MB. `get` took 1 to 2 s. When the first server to answer lost its large TCP packets, `get` mostly exited with 4 after 10 s, and release 0.6.0 succeeded.
  With 30 sites, a first server that closed its connection had the same effect after a reboot. No list was saved then, so the next call failed too. Release 0.6.0 fails there as well.
- **Cause:** `DownloadGate` admitted one download for each version. Its timeout or its failure released every waiting exchange, including the duplicates of each round of the confirmation. After a stall, they shared the link for the remaining half of the timeout.
  An operation also waits for the list for only half of its timeout, so even one further download came too late.
- **Fix:** The gate [counts the running downloads](../list-downloads.md). A failed one admits one more, and so does one that has made no progress for 1.25 s and four round trips. The administrator's `Publisher` had the same mistake, and uses the same gate.
- **Result:** In the first case, 6 of 6 `get` calls succeed, in 2.3 to 2.4 s, and in 1.1 s without the stall. With a reset after a reboot, 6 of 6 take 2.1 to 3.7 s. The case with 30 sites has not run again.
- **Cost:** After half of the timeout, b further servers send the list instead of all. Each stalled server costs over a second.
- **Tests:** list_download_stall_test.go in internal/coordinator.
