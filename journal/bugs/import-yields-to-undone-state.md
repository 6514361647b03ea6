# An import skipped a resource because of a state that an interrupted undo later reverted

- **ID:** import-fuzzer-1. **Promises:** I4, I12. **Status:** fixed.
- **Found by:** seed 8010058 of a tester's fuzzer of the real commands.
- **Symptom:** Once the undo was finished, the list had an older version than that import's, without a conflict.
- **Cause:** The ledger still had the undone run's newer state.
- **Fix:** An import that skips a resource during `interrupted-undo` stays `interrupted-import`, until it is repeated after the undo.
- **Test:** `TestImportThatYieldsToAnUndoneStateStaysUnfinished` in internal/admin/fhirimport.
- **Cost:** Such an import must be run again.
- **Failed attempts:** None.
