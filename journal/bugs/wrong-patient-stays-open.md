# `wrong-patient` stayed open after the map was corrected, and its line removed a correct allergy

- **ID:** import-20. **Promises:** I11. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** After one night with a wrong map, `--take-source` left the allergy in no chart.
- **Cause:** Nothing withdrew the statement that a map had implied.
- **Fix:** A map that puts the row's patient in the list withdraws it. Such a statement no longer replaces an export's unordered removal, which it
  would take with it.
- **Test:** `TestWrongPatientClosesOnceTheMapAgrees` in internal/admin/fhirimport; mutation `map-confirms-no-row`. The find's reproduction and its control
  pass.
- **Cost:** None known.
- **Failed attempts:** None.
