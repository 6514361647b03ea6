# After the undo of a replacement, a moved entry stays in its former chart

- **ID:** import14-7. **Promises:** I12. **Status:** open.
- **Found by:** a Go test for the failed fix of import14-6.
- **Symptom:** A client saves a list with a byte order mark, and the source moves one allergy out and adds another. After `--take-source` of `not-a-bundle`,
  its undo and a correction of the record, the next import leaves the moved allergy in both charts without a conflict.
- **Cause:** Probably that the replacement's undo steps have the bases of the new list, and not those of the replaced value. The entry then counts as a client's.
- **Fix:** None. Compare the list with the source when correcting such a record.
- **Test:** The expected failure `TestKnownBugUndoOfAReplacementKeepsAMovedEntry` in internal/admin/bulk.
- **Cost:** None.
- **Failed attempts:** None; no fix was tried.
