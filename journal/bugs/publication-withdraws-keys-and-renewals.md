# A slow or restored `fleet publish` withdrew keys and renewals

- **ID:** 0.6 cluster-5, 0.6 cluster-6. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A publication that overlapped a key rotation removed the active key from every host's record. One from a restored directory replaced a renewal, and `key activate` then accepted a key that a later host lacked.
- **Cause:** `Publish` blindly overwrote every record that differed from its own, and took the hosts only from the directory.
- **Fix:** Each write is conditional, keeps the certificate that expires later, and is skipped or refused if it would only remove keys. A signed index in the cluster lists every published host, and both `fleet publish` and `key activate` include those.
- **Test:** `TestSlowPublicationWithdrawsNoKey`, `TestRestoredDirectoryKeepsRenewalsAndReachesLaterHosts`
- **Cost:** A new format, `maskstore-host-index/1`, in up to 64 records. Each command reads those, and the record of each listed host that is no longer a recipient. Hosts that only cde44df9 has published enter the index with the next publication from a current directory.
- **Failed attempts:** Rejected on paper: a lock in the directory does not cover a restored copy, and a listing of the prefix decrypts every record of the cluster.
