# A former Patient disputes a chart with a bare Patient permanently

- **ID:** import14-1. **Promises:** I4. **Status:** open.
- **Found by:** a model-run tester of import.
- **Symptom:** An unidentified patient was identified, and mapped to a chart whose Patient is no Bundle. Each later export without her Patient was withheld.
- **Cause:** The fix of import-lead-6 compared the former person until the new chart's ledger had a merged one. A list that is no Bundle merges nothing.
- **Fix:** None.
- **Test:** An expected failure in `TestIdentifiedPatientEndsTheComparisonWithABarePatient` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** An unmerged version with a name or birth date ended that comparison too. That caused bulk17-1, a wrong chart, so it was undone.
