# A merged revocation list stopped workstations of release 0.3.0

- **ID:** tools2-6. **Promises:** U1, F5, M8. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** After a `cert revoke` that began without a network and exited with 0, such a workstation could not confirm its map.
- **Cause:** The servers kept two documents, which that release cannot parse. The command signed their union, but did not send it.
- **Fix:** The command sends the list again whenever it has changed.
- **Test:** `TestRevocationThatStartsInAnOutageLeavesOneDocument` in internal/admin/provision; mutation `merged-list-is-not-sent`. The reproduction and its control pass.
- **Cost:** Further rounds of exchanges in that case. By reading, a revocation from a restored directory that fails can still leave several documents until it is repeated, and a server that has stored them cannot return to release 0.3.0 meanwhile.
- **Failed attempts:** None.
