# Undo does not restore a value that an empty list replaced

- **ID:** import14-6. **Promises:** I12. **Status:** fixed.
- **Found by:** a Go test for the fix of import14-5.
- **Symptom:** `--take-source` of `not-a-bundle` stores an empty list if the source has removed its entries, or an ended dispute still withholds them. Its undo leaves that list.
- **Cause:** `findReplacement` takes a reverted entry as the only evidence that the replacement took effect.
- **Fix:** `--take-source` never replaces a value with an empty list, so the conflict stays open. This rule includes that of import14-5.
- **Test:** `TestTakeSourceReplacesNoValueWithAnEmptyList` in internal/admin/fhirimport; mutation `empty-list-replaces-a-value`.
- **Cost:** Such a conflict needs a corrected record, `--keep-stored`, or `--take-source` with an export that has an entry for the list.
  Undo still does not restore a value that an earlier release replaced with an empty list.
- **Failed attempts:** Restoring the value into any empty list that only imports have written. It brought back a Bundle with a byte order mark
  whose allergy the source had moved to another patient, and neither the undo nor the next import reported a conflict. It was not released.
