# A list that has missed an export reads as complete

- **ID:** bindings-6. **Promises:** that no reader takes an incomplete list for a complete one. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A patient gets a new family name, and the same export has a new allergy. Import blocks the patient and exits with 6. Readers get the list without that allergy and without an error, until the identity is confirmed and the export is imported again.
- **Cause:** A gap is recorded only in the source's binding. Nothing marks the chart's lists.
- **Fix:** Each import and undo ends by marking the bound chart's lists of each open gap's type, and by clearing the marks of closed gaps. The mark belongs to the patient, so no merge clears it, and it changes no entry. The binding records a key before the list is marked, so the next command finishes an interrupted one.
- **Test:** `TestListThatMissedAnExportIsIncompleteUntilItHasThatExport` in internal/admin/fhirimport.
- **Cost:** After a wrong patient map or a changed name, ordinary reads of those lists fail until an operator has acted, even if the skipped resources had no change. Each marked list takes two writes.
- **Failed attempts:** None.
