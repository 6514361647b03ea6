# One client that kept editing an imported entry stopped the whole import

- **ID:** import-18. **Promises:** I3, F5. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** The import timed out after a minute.
- **Cause:** The ledger has the digest of the client's version, so each attempt rewrote the ledger between its read and its write, and lost.
- **Fix:** A further attempt rewrites the ledger only if its intent, or a row apart from that digest, has changed. The commit stores the rest.
- **Test:** `TestClientThatKeepsEditingDoesNotStarveAnImport` in internal/admin/fhirimport; mutation `every-edit-needs-a-new-intent`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
