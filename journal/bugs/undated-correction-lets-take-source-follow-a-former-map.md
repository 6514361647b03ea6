# After an undated correction of the map, `--take-source` filled the wrong chart

- **ID:** import14-3. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An allergy was withheld from a wrong map's chart. After an undated export with the correct map, `--take-source` of all lines stored it in both charts.
- **Cause:** The export's unordered move replaced the map's statement, and only that one blocked the resolution.
- **Fix:** Every unordered move blocks it. That also covers a withheld Patient.
- **Test:** `TestTakeSourceAddsNothingThatACorrectedMapContradicts` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** If the undated export is outdated, the withheld resource needs an export with a date.
- **Failed attempts:** None.
