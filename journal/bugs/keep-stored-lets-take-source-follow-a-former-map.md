# After `--keep-stored` of `wrong-patient`, `--take-source` made a former map's move

- **ID:** import14-4. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An allergy was withheld from a wrong map's chart, and the map was corrected. `--keep-stored` of its `wrong-patient` line and `--take-source` of its `withheld` line stored it in that chart, with exit code 0.
- **Cause:** `--keep-stored` dropped the only record that a later map contradicts the row.
- **Fix:** That resolution has no effect while the resource is withheld from the list.
- **Test:** `TestTakeSourceAddsNothingThatACorrectedMapContradicts` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** The `withheld` line must be kept too, or the `wrong-patient` line taken.
- **Failed attempts:** None.
