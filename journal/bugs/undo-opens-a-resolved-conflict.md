# An undo opened a resolved conflict

- **ID:** s1client-19. **Status:** fixed. **Found by:** a model-run tester's differential fuzzer.
- **Symptom:** `--keep-stored` had accepted a redacted allergy, and a later run had the whole one. After the undo of that run, the list got 409.
- **Cause:** A ledger keeps only the accepted conflicts that still apply, and the undo log lacked those that a run dropped.
- **Fix:** A step logs them with the numbers of their accepting runs, and an undo accepts them again unless it also reverts that run.
- **Cost:** One more optional field in format 4 of the undo log. An earlier release ignores it.
- **Test:** `TestUndoAcceptsAConflictThatItsRunHadEnded`.
