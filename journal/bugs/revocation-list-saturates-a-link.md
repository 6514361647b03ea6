# The revocation list saturated the administrator's link

- **ID:** tools8-2. **Promises:** M6, K5. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** With a list of 78 KB and 48 servers behind 2 Mbit/s, `bundle client`, `cert revoke` and `cluster quarantine` timed out.
- **Cause:** Every round downloaded the whole list from every server, and a revocation also uploaded it to each at least twice.
- **Fix:** A version that is the sum of its entries' hashes identifies a list, so the administrator downloads only an unknown one, and from one server first. It uploads a signed delta, from which a server reconstructs the signed list.
- **Test:** `TestExchangeTransfersOnlyNewEntries` and `TestUnknownListIsDownloadedOnce` in internal/admin/provision, and `TestDeltaReconstructsOnlyTheSignedList` in internal/protocol/replica. The reproduction and its control pass.
- **Cost:** A new document type in Exchange. Whole lists still go to servers of release 0.3.0, to and from servers that have missed a revocation, and from all servers while the list is one that release 0.3.0 signed.
- **Failed attempts:** Without deltas: skip equal lists, publish before the upload, and limit the concurrent uploads. At 78 KB, `cert revoke` took 14 s, and missed one server in another run. At 696 KB it reached no server and the quarantine failed, in 2 of 2 runs.
  With deltas at 696 KB, 4 of 4 quarantines and 32 of 33 revocations passed. The other missed five servers on a busy machine, for an unknown reason.
