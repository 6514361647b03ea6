# Undo of one run reverted another run's resolution

- **ID:** import-3. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A resolution was undone and made again. The undo of an unrelated run then made the stopped order active.
- **Cause:** Each undo applies the logs of all undone runs, and skipped only rows that a later export had stated.
- **Fix:** A row also records the last run that changed it without stating it. A step skips a row that a later run has changed, unless the row still
  has the statement of its own run.
- **Test:** `TestUndoKeepsTheRepetitionOfAnUndoneResolution` in internal/admin/fhirimport; mutation `undo-ignores-later-resolution`. The find's reproduction
  and its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores.
- **Failed attempts:** Counting a resolution as a statement was rejected: the undo of a wrong export would then keep each version that an operator had
  taken from it.
