# `--take-source` stored an undone Medication in a list that had been unparsable

- **ID:** import-lead-1. **Promises:** I12. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** A Medication's update and its first import were undone while a list was not a Bundle. After its repair the list was `out-of-date`, and
  the resolution stored the undone drug.
- **Cause:** An undo leaves a Medication's row as it is, because the merge then reads the Medication's own record. A skipped list is not merged. The
  next import corrects the row from that record, but the second undo had emptied it.
- **Fix:** In a skipped list, the row returns to its earlier version.
- **Test:** `TestUndoOfAMedicationReachesAListThatWasUnparsable` in internal/admin/fhirimport; mutation `skipped-list-keeps-undone-medication`.
- **Cost:** None known.
- **Failed attempts:** Thirty sequences with a single undo did not show it.
