# `--take-source` of a remapped Patient ended its new chart's dispute

- **ID:** core12-1. **Promises:** I4, I7. **Status:** fixed, except that the Patient entry leaves its former chart.
- **Found by:** a model-run tester of the core and of import.
- **Symptom:** The resolution removed Bob's Patient, and the next import with the wrong map put his allergy into Alice's chart.
- **Cause:** The removed row supplied no incoming person. A Patient list also never sees a disputed target, because those lists are merged concurrently.
- **Fix:** That of import-lead-6: the former row supplies its person, so the new chart stays disputed and the other resources stay in the former one.
- **Test:** `TestWrongMapIsComparedWithAFormerPatient` in internal/admin/bulk. The expected failure `TestKnownBugTakeSourceRemovesThePatientOfADisputedMove` shows the rest.
- **Cost:** The former chart has no Patient of that source until an export has it again, or the resolution is undone.
- **Failed attempts:** None. Keeping the entry needs an order among the Patient lists, which was not tried.
