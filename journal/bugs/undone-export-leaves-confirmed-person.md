# The undo of another person's export leaves that person confirmed

- **ID:** import6-6. **Promises:** I12. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** If the run that confirmed the person is not undone too, the next export enters the chart with exit code 0. The chart then has both
  people's allergies.
- **Cause:** The export's step changed no base, so `revertEntry` does nothing. Only the confirming run's step has the former Patient's text.
- **Fix:** The undo refuses before it changes anything, and names the confirming run to undo first.
- **Test:** `TestUndoneExportLeavesNoConfirmedPerson` in internal/admin/fhirimport; mutation `undo-passes-a-confirmation`. The find's reproduction and its
  control pass.
- **Cost:** That takes two undos.
- **Failed attempts:** None.
