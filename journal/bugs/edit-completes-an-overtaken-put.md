# An edit completed a failed put that earlier edits had passed

- **ID:** storage2-2. **Promises:** C4, P1. **Status:** fixed.
- **Found by:** a model-run tester of the storage fixes.
- **Symptom:** After the steps of [KB7](failed-put-erases-later-edits.md), reads were right until one more patch erased the three earlier ones.
- **Cause:** KB7's rule for step 0 completed any vouched blind write.
- **Fix:** It completes none that would replace a conditional write, as agents and readers already did.
- **Test:** `TestEditDoesNotCompleteAFailedPutThatAnEarlierEditHasPassed` in internal/harness/simulation; mutation `edit-completes-an-overtaken-put`.
- **Cost:** None known.
- **Failed attempts:** None.
