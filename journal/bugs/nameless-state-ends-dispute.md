# A nameless or removed Patient ended `patient-replaced`

- **ID:** import-lead-5. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a lead of a model-run tester of import, reproduced in a Go test.
- **Symptom:** The source stated B for the chart of A. Its next export had that Patient without a name and birth date, or omitted it. The dispute ended, and later allergies of B entered the chart with exit code 0.
- **Cause:** Only the unmerged text recorded B, and the next state replaced it. That state contradicts nobody.
- **Fix:** `Statement.HidesOtherPerson` keeps such a state a `patient-replaced` conflict until it is resolved, undone, moved or replaced by a named version.
- **Test:** `TestStateWithoutANameEndsNoDispute` and the two tests after it, in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_hidden_person.go.
- **Cost:** A source that deletes a disputed Patient needs a resolution, and so do the resources that were withheld before.
- **Failed attempts:** None.
