# An agent on a slow link never finishes the download of a revocation list

- **ID:** s3erase-5. **Promises:** F5, K21. **Status:** narrowed; release 0.6.0 has it too. It remains of [keys16-1](slow-uplink-aborts-list-uploads.md).
- **Found by:** a model-run tester of erasure and the administrator's commands.
- **Symptom:** An agent behind 100 kB/s has missed one revocation in a list of 350 kB. It receives 11 MB in 105 s, reaches none of ten servers, and leaves a restarted one inactive. At 1,000 kB/s that takes 7 s.
- **Cause:** Each server's poll downloads the list, so ten transfers share the link and need 35 s. `Caller.getTimeout` allows for four, or 24 s. No late reply arrived either, probably because internal/rpc aborts a connection that delivers under 16 KiB/s.
- **Fix:** A poll passes [the clients' gate](../list-downloads.md), which admits b+1 downloads. The other polls wait, and then need none.
- **Result:** In the same case the cluster is healthy after 14 s, and the link has carried 1.3 MB. It was one run.
- **Cost:** While a list arrives, the polls of the other servers that have it wait.
- **What remains:** A download leaves the gate at its timeout, which allows only for the size of the agent's own list. If the new one is much larger, b+1 more start every 3 s while the first are still arriving.
  `ExchangeMaps` is not gated, because its first request precedes any announced version. Administrator's commands use it, and so does a listing that has failed.
- **Rejected:** The timeout of the largest list, with which a liar holds a poll for five minutes. To keep a download in the gate while its connection progresses needs that signal in the agent's environment, which the simulator lacks.
- **Tests:** `TestPollsDownloadAListFromFewServers` in internal/repair/remote. `TestPollsDownloadAMuchLargerListFromFewServers` is an expected failure.
