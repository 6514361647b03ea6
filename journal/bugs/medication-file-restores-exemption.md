# A Medication file gave an undone first source its exemption from the patient map again

- **ID:** import2-9. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** Its next allergies entered another source's charts.
- **Cause:** A run without patients skipped the check, but counted as an export that was not undone.
- **Fix:** Every export of that source is checked.
- **Test:** `TestUndoneFirstSourceNoLongerDefinesThePatientIDs` in internal/admin/fhirimport; mutation `export-without-patients-skips-the-check`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
