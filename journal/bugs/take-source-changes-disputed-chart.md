# `--take-source` changed a disputed chart

- **ID:** tools12-4. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** The `unknown-order` lines of an undated export with a wrong map moved an allergy into another person's chart. `both-changed` had the same hole.
- **Cause:** Only the reason `withheld` was checked against the dispute, and an unordered move kept no target chart.
- **Fix:** In a disputed chart, `--take-source` applies only to the Patient list and to `wrong-patient`. Every unordered move keeps its disputed targets.
- **Test:** `TestTakeSourceChangesNoDisputedChartWhateverTheReason` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** Such a conflict stays open until the dispute has ended.
- **Failed attempts:** None.
