# A list that has missed an export reads as complete

- **ID:** bindings-6. **Promises:** that no reader takes an incomplete list for a complete one. **Status:** open.
- **Found by:** a model-run tester of import.
- **Symptom:** A patient gets a new family name, and the same export has a new allergy. Import blocks the patient and exits with 6. Readers get the list without that allergy and without an error, until the identity is confirmed and the export is imported again.
- **Cause:** A gap is recorded only in the source's binding. Nothing marks the chart's lists.
- **Fix:** None. Marking the bound chart's lists of each gap's type would close it. A wrong patient map would then make those lists unreadable until it is corrected, and import would write to a blocked chart.
- **Test:** The expected failure `TestKnownBugListThatMissedAnExportReadsAsComplete` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** No fix was tried.
