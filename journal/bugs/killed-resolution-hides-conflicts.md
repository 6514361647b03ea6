# A killed `--take-source` hid conflicts, and its repetition did not finish it

- **ID:** import-8. **Promises:** I11, I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Hundreds of stopped orders were active and in no conflict. The repetition reported them as `out-of-date`, which its lines did not
  match.
- **Cause:** The ledger closes a conflict before the list is written, and only a run with an export recorded its interruption.
- **Fix:** Every run is an `interrupted-import` until it ends. The ledger keeps the conflicts that an intent closes until the write is committed, so
  their lines still count.
- **Test:** `TestKilledResolutionIsAConflictUntilItsRepetition` in internal/admin/fhirimport; mutation `intent-forgets-closed-conflicts`. The find's
  reproduction and its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores.
- **Failed attempts:** None.
