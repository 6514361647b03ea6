# After the undo of a replacement, a moved entry stays in its former chart

- **ID:** import14-7. **Promises:** I12. **Status:** fixed.
- **Found by:** a Go test for the failed fix of import14-6.
- **Symptom:** A client saves a list with a byte order mark, and the source moves one allergy out and adds another. After `--take-source` of `not-a-bundle`,
  its undo and a correction of the record, the next import leaves the moved allergy in both charts without a conflict.
- **Cause:** The replacement's undo steps have the bases of an empty list, and not those of the replaced value. The entry then counted as a client's.
- **Fix:** An undo that restores the value gives an unknown base to each resource that import has written to the list, and reopens `not-a-bundle`.
  `Step.IsFirstWrite` exempts those that the replacement was the first to write.
- **Test:** `TestUndoOfAReplacementHidesNoMovedEntry` and `TestUndoOfAReplacementReopensTheConflictOfAMovedEntry` in internal/admin/fhirimport; the three mutations `restored-value-*`.
- **Cost:** Each such resource in which the corrected record differs from the source is an `unknown-history` conflict. The undo log has one more field; older logs exempt nothing.
- **Failed attempts:** None.
