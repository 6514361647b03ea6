# The mutation of an unordered move's target was not caught

- **ID:** tools15-2. **Promises:** F11. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Since 8b978f6, all of internal/admin/fhirimport passed with `unordered-move-forgets-its-target`.
- **Cause:** That commit keeps the Patient of a disputed move. Its conflict disputes the former chart, so the test's entry stayed without the mutated rule.
- **Fix:** The mutation has a new test, whose former chart has no Patient.
- **Test:** `TestTakeSourceMakesNoDisputedMoveFromAChartWithoutAPatient` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** None.
