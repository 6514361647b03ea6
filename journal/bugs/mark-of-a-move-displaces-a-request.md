# The mark of a move displaced one of a record's last four request IDs

- **ID:** s4raise-1. **Promises:** C9, C10. **Status:** fixed. **Found by:** a model-run tester of the fix of [s4gate-2](skipped-record-gives-a-copy-a-conflict.md), which had caused it.
- **Symptom:** After a move to another cluster and back, the copy of the fourth last PUT came 20 minutes later, and stored its value again.
- **Cause:** `findLastWrites` counted the mark, whose outcome is unknown, as one of the last four writes.
- **Fix:** It skips the mark. **Cost:** None.
- **Test:** `TestMarkOfAMoveDisplacesNoneOfTheLastWrites`.
