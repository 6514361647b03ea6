# Undo does not restore a value that an empty list replaced

- **ID:** import14-6. **Promises:** I12. **Status:** open.
- **Found by:** a Go test for the fix of import14-5.
- **Symptom:** `--take-source` of `not-a-bundle` stores an empty list if the source has removed its entries, or an ended dispute still withholds them. Its undo leaves that list.
- **Cause:** `findReplacedValue` takes a reverted entry as the only evidence that the replacement took effect.
- **Fix:** None. Save the value with `maskstore get` before the resolution.
- **Test:** The expected failure `TestKnownBugUndoRestoresNoValueThatAnEmptyListReplaced` in internal/admin/bulk.
- **Cost:** None.
- **Failed attempts:** Restoring the value into any empty list that only imports have written. It brought back a Bundle with a byte order mark
  whose allergy the source had moved to another patient, and neither the undo nor the next import reported a conflict. It was not released.
