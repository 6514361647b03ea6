# The list of a failed revocation was ignored or refused by hosts of release 0.3.0

- **ID:** keys5-3, keys5-4. **Promises:** K5, M6, U1. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for revocations.
- **Symptom:** An agent of release 0.3.0 never spread a revocation that four servers had stored. After a failed revocation from a restored directory, `status` and `cluster quarantine` took servers of that release for unreachable.
- **Cause:** A staged list kept its version. Every host offered a list of several documents to any server.
- **Fix:** A staged list exceeds the last published version by 1, however often it is staged. Any list that the directory has missed has at least that version, so none is replaced. Only upgraded servers are offered several documents.
- **Test:** `TestStagedListsExceedThePublishedVersionByOne` in internal/admin/provision, and `TestOnlyUpgradedServersAreOfferedSeveralDocuments` in internal/cluster. The three reproductions and their controls pass.
- **Cost:** [A second revocation in the same outage](second-revocation-of-an-outage-does-not-spread.md) reaches hosts of release 0.3.0 only when it is repeated.
- **Failed attempts:** None.
