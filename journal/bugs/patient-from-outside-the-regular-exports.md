# A patient from outside the regular exports has empty lists

- **ID:** s2import-9. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A manifest with `_type=Patient` and no `_since` adds one patient with `--allow-gap`. He has no allergies, although no export of them has covered him.
- **Cause:** That run added no period, so the check saw no later export of Patients.
- **Fix:** The `Patient` records that it came from outside the regular exports, and needs a later complete one. See [the rule](../exported-types.md), which has the cost.
- **Test:** `TestPatientFromOutsideTheRegularExportsHasNoEmptyList` and `TestNoSequenceOfExportsGivesAFalseEmptyAnswer`.
