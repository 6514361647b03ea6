# A confirmation downloads the revocation list from every site at once

- **ID:** keys8-2. **Promises:** F5. **Status:** partly fixed.
- **Found by:** a model-run tester of keys and access.
- **Symptom:** With 60 sites and a list of 2.7 MB, a workstation behind 10 Mbit/s missed one revocation and had no confirmation. Three consecutive `get` calls exited with 4, each after receiving 12 MB.
- **Cause:** `askUntilConfirmed` sends the client's old `RevocationVersion` to all sites, so each returns the whole list.
- **Fix:** A client whose own list exceeds 64 KiB first asks each server for its version. One server with a newer list sends it, and the other such servers wait for that, for at most half the call's time or 5 s. Only the unchanged exchange counts as an answer.
  A client with a smaller list or none still downloads from every site at once.
- **Test:** `TestConfirmationDownloadsALargeListOnce` and `TestConfirmationOutlastsAStalledDownload` in internal/coordinator; mutation `every-site-sends-a-large-list`. `TestConfirmationRequestsTheRevocationListFromOneSiteAtATime` is an expected failure.
  With 60 sites, 2.7 MB and 10 Mbit/s on a loaded machine, 3 of 3 `get` calls succeed, against 0 of 3. They take 10.1 to 10.3 s, so the default timeout has no margin.
- **Cost:** One more round trip in the confirmation of such a client. If it has missed a revocation, a first server that stalls delays it by up to 5 s.
- **Failed attempts:** None.
