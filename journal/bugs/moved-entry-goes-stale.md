# An entry that a client moved to another list stopped following its source

- **ID:** import-7. **Promises:** I4, I8. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** After a patient merge, the chart had two active warfarin orders, with exit code 0.
- **Cause:** The merge visited only ledger rows, and found entries without one only in lists that no client had edited.
- **Fix:** Every entry with the source's `fullUrl` gets a row. In an edited list it may be a client's version, so the source's first differing
  statement is an `unknown-history` conflict. The manual now has other sources move their own entries.
- **Test:** `TestEntryThatAClientMovedIsAConflictOnceItsSourceChanges` in internal/admin/fhirimport; mutation `moved-entry-gets-no-row`. The find's
  reproduction and its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores. Import still reads no list for which the source has neither a row nor a
  resource.
- **Failed attempts:** None.
