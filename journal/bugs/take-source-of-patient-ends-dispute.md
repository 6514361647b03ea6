# `--take-source` of a remapped Patient ended its new chart's dispute

- **ID:** core12-1. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of the core and of import.
- **Symptom:** The resolution removed Bob's Patient, and the next import with the wrong map put his allergy into Alice's chart.
- **Cause:** The removed row supplied no incoming person. A Patient list also never sees a disputed target, because those lists are merged concurrently.
- **Fix:** That of import-lead-6: the former row supplies its person, so the new chart stays disputed and the other resources stay in the former one. A Patient list with such a resolution is merged after the other Patient lists, and keeps its entry if the new chart is disputed or has such a resolution too.
- **Test:** `TestWrongMapIsComparedWithAFormerPatient` and `TestTakeSourceKeepsThePatientOfADisputedMove` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** If a corrected map swaps two charts, `--take-source` removes neither Patient; an export must have them. A conflict of an earlier release has no recorded target until an import passes the map again.
- **Failed attempts:** None.
