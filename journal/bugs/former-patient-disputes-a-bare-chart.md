# A former Patient disputes a chart with a bare Patient permanently

- **ID:** import14-1. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An unidentified patient was identified, and mapped to a chart whose Patient is no Bundle. Each later export without her Patient was withheld.
- **Cause:** The fix of import-lead-6 compared the former person until the new chart's ledger had a merged one. A list that is no Bundle merges nothing.
- **Fix:** [Bindings](../import-bindings.md). No comparison depends on a merged Patient any more, and a placeholder contradicts nobody.
- **Test:** The history "an identified patient moves to the chart of its person" in internal/admin/fhirimport/testdata/bindings.
- **Cost:** The move needs one confirmation.
- **Failed attempts:** An unmerged version with a name or birth date ended that comparison too. That caused bulk17-1, a wrong chart, so it was undone.
