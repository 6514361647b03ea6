# The undo of a corrected map lets `--take-source` fill the wrong chart

- **ID:** bulk18-3. **Promises:** I4, I7. **Status:** open.
- **Found by:** a model-run tester of import.
- **Symptom:** A wrong map's allergy is withheld. After an import with the corrected map and its undo, `--take-source` stores it in the wrong chart, with exit code 0.
- **Cause:** From reading: undo restores the conflicts, but not `Ledger.IncomingPersons`.
- **Fix:** None.
- **Test:** The expected failure `TestKnownBugUndoOfACorrectedMapAdmitsTakeSource` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** No fix was tried.
