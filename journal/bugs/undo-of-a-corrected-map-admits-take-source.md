# The undo of a corrected map lets `--take-source` fill the wrong chart

- **ID:** bulk18-3. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A wrong map's allergy is withheld. After an import with the corrected map and its undo, `--take-source` stores it in the wrong chart, with exit code 0.
- **Cause:** From reading: undo restores the conflicts, but not `Ledger.IncomingPersons`.
- **Fix:** [Bindings](../import-bindings.md). A blocked resource is not stored, so no resolution can release it.
- **Test:** The history "the undo of a corrected map blocks both charts again" in internal/admin/fhirimport/testdata/bindings.
- **Cost:** The skipped export must be imported again.
- **Failed attempts:** None.
