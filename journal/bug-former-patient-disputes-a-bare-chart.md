# A former Patient disputed a chart with a bare Patient permanently

- **ID:** import14-1. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An unidentified patient was identified, and mapped to a chart whose Patient is no Bundle. Each later export without her Patient was withheld.
- **Cause:** The fix of import-lead-6 compared the former person until the new chart's ledger had a merged one. A list that is no Bundle merges nothing.
- **Fix:** An unmerged version with a name or birth date ends that comparison too. The merge of the list compares that version.
- **Test:** `TestIdentifiedPatientEndsTheComparisonWithABarePatient` in internal/admin/bulk. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** If the ledger has no room for that version's text, the chart is still withheld.
- **Failed attempts:** None.
