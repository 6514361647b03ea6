# The undo of another person's export leaves that person confirmed

- **ID:** import6-6. **Promises:** I12. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** If the run that confirmed the person is not undone too, the next export enters the chart with exit code 0. The chart then has both
  people's allergies.
- **Cause:** The export's step changed no base, so `revertEntry` does nothing. Only the confirming run's step has the former Patient's text.
- **Fix:** None yet. Undo the confirming run first, and then the export. A fix would refuse the other order before its first write.
- **Test:** `TestKnownBugUndoneExportLeavesNoConfirmedPerson` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.
