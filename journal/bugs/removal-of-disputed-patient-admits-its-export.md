# The export that removed an `other-person` Patient filled the wrong chart

- **ID:** import14-2. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A wrong map put Ames into Bolt's chart. The next export omitted or deleted her Patient and had her allergy, which entered his chart with exit code 0.
- **Cause:** A removed Patient disputed the chart only from the run after its removal.
- **Fix:** The merge that removes it disputes the chart too. That dispute withholds no removal.
- **Test:** `TestExportThatRemovesADisputedPatientIsWithheld` and `TestExportRemovesADisputedPatientWithItsResources` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** That run's additions and updates of the chart are withheld even if its map gives the chart to another patient, unless the export has a Patient for it.
- **Failed attempts:** The first version withheld removals too, so an export that dropped the wrong person with all resources left them in the chart. It was not released.
