# A filtered type without a file reads as empty

- **ID:** s2import-8. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** An export without `_type` selects only food allergies, and has none. Every patient then has no allergies. With `_type` the search gets 409.
- **Cause:** The type was covered only as one of the types without a file, whose scope had no filter.
- **Fix:** An export proves each type in the scope of its own filters. See [the rule](../exported-types.md), which has the cost.
- **Test:** `TestFilteredTypeWithoutAFileIsNoAnswer` and `TestNoSequenceOfExportsGivesAFalseEmptyAnswer`.
