# A host with merged revocation lists gave none to a server of release 0.3.0

- **ID:** keys6-4, keys-lead-5. **Promises:** K6, M6, U1. **Status:** fixed.
- **Found by:** a model-run tester of [the fix for staged lists](staged-list-fails-on-the-previous-release.md); keys-lead-5 by reading.
- **Symptom:** A quarantine from a restored directory ended with "invalid request", and the site kept its access (keys6-4). An upgraded agent offered such a server no list before its activation (keys-lead-5).
- **Cause:** Those servers parse one document. The administrator sent a saved union whole, and every other exchange omitted it.
- **Fix:** The administrator signs the union as one document before each send, without raising its version. Other hosts offer the document with the highest version, as a host of release 0.3.0 would.
- **Test:** `TestSavedUnionIsSentAsOneDocument` in internal/admin/provision, with mutation `administrator-sends-several-lists`; `TestOnlyUpgradedServersAreOfferedSeveralDocuments` in internal/cluster.
  The reproduction of keys6-4 and its control pass. keys-lead-5 was not run on real processes.
- **Cost:** Such a server gets the other documents, which come from failed revocations, only when one is repeated.
- **Failed attempts:** The omission was the first fix.
