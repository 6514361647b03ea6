# After a map was corrected, `--take-source` made the wrong map's move

- **ID:** core12-2. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of the core and of import.
- **Symptom:** The allergy left Bob's chart and entered Alice's. A further resolution left it in no chart.
- **Cause:** The corrected map ended the dispute, but both withheld halves of the move remained resolvable.
- **Fix:** `--take-source` has no effect on a withheld change whose resource a later map moves out of the list, or back into it.
- **Test:** `TestTakeSourceMakesNoMoveOfACorrectedMap` in internal/admin/fhirimport; mutation `take-source-follows-a-former-map`.
- **Cost:** The conflict stays open until the resource is imported again, or `--keep-stored` resolves it.
- **Failed attempts:** None.
