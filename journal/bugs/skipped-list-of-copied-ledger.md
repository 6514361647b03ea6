# A second restore copied a source's ledger, skipped one of its lists, and opened no conflict

- **ID:** import2-7. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The list lacked an allergy that the ledger had as merged.
- **Cause:** Only a written list opened a conflict.
- **Fix:** A list that keeps another value opens `restored-lists` for each copied source.
- **Test:** `TestListThatARestoreSkipsIsAConflictOfACopiedSource` in internal/admin/fhirimport; mutation `skipped-list-is-no-conflict`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
