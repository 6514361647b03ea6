# After an edit, the undo of a `--take-source` did nothing and reported nothing

- **ID:** import5-7. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The chart stayed the other person's, and took his allergies.
- **Cause:** The undo kept the base of an edited entry. A resolution does not change the source's state, so no difference remained.
- **Fix:** That entry's base becomes unknown. See also bugs/deletion-hides-undone-confirmation.md and
  bugs/edited-medication-hides-undone-confirmation.md.
- **Test:** `TestEditOfATakenVersionIsAConflictAfterEachUndo` and `TestChartTakesNoAllergyOfAnUnconfirmedPerson` in internal/admin/fhirimport; mutation
  `edit-keeps-an-undone-confirmation`. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** With the earlier base instead, the conflict closes once the export is undone too, and the edit of the wrong version stays
  unreported.
