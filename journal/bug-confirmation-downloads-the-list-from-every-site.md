# A confirmation downloads the revocation list from every site at once

- **ID:** keys8-2. **Promises:** F5. **Status:** open.
- **Found by:** a model-run tester of keys and access.
- **Symptom:** With 60 sites and a list of 2.7 MB, a workstation behind 10 Mbit/s missed one revocation and had no confirmation. Three consecutive `get` calls exited with 4, each after receiving 12 MB.
- **Cause:** `askUntilConfirmed` sends the client's old `RevocationVersion` to all sites, so each returns the whole list.
- **Fix:** None yet. The round could ask only for versions and then download one copy. An answer must not count before its list is installed, and a silent or lying source must not block the download.
- **Test:** `TestConfirmationRequestsTheRevocationListFromOneSiteAtATime` in internal/coordinator, an expected failure.
- **Failed attempts:** None.
