# A confirmation downloads the revocation list from every site at once

- **ID:** keys8-2. **Promises:** F5. **Status:** partly fixed.
- **Found by:** a model-run tester of keys and access.
- **Symptom:** With 60 sites and a list of 2.7 MB, a workstation behind 10 Mbit/s missed one revocation and had no confirmation. Three consecutive `get` calls exited with 4, each after receiving 12 MB.
- **Cause:** `askUntilConfirmed` sends the client's old `RevocationVersion` to all sites, so each returns the whole list.
- **Fix:** The first exchange with each server downloads no list, and counts as the answer unless the server has a newer one. One server with a newer list sends it, and the other such servers wait for that, for at most half the call's time or 5 s.
  An agent or `cluster apply` installs a list that arrives after its request's timeout, so its next exchange needs no download.
- **Test:** `TestConfirmationDownloadsALargeListOnce`, `TestConfirmationOutlastsAStalledDownload` and `TestConfirmationRequestsTheRevocationListFromOneSiteAtATime` in internal/coordinator, and `TestHostWithASmallListDownloadsALargeOneOverASlowLink` in internal/repair/remote.
  With 60 sites, 2.7 MB and 10 Mbit/s on a loaded machine, 3 of 3 `get` calls succeed, against 0 of 3. They take 10.1 to 10.3 s, so the default timeout has no margin.
- **Cost:** A client that has missed a revocation needs one more round trip, and a first server that trickles its list delays it by up to 5 s. [A stalled one](one-failed-download-releases-all-others.md) is replaced sooner.
- **What remains:** A download that needs over half of the timeout then shares the link with b other servers' copies. A client cannot tell that from a liar that trickles its list. `TestConfirmationDownloadsALargeListOnceOverASlowLink` is an expected failure.
- **Failed attempts:** The first fix applied only to clients whose own list exceeded 64 KiB, because it cost every confirmation a round trip.
