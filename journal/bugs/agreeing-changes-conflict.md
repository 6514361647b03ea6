# The same change by a client and the source was a conflict

- **ID:** clients1-16. **Promises:** I8. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** Both stopped an order, which gave `both-changed`.
- **Cause:** The entry still had the old `meta.lastUpdated`.
- **Fix:** They agree if the content is equal and the client has left `meta` alone. The entry then gets the source's `meta`.
- **Test:** `TestSameChangeOfSourceAndClientIsNoConflict` in internal/admin/fhirimport; mutation `old-meta-prevents-agreement`. The find's reproduction and
  its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
