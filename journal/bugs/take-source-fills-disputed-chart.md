# `--take-source` moved an allergy into another person's chart

- **ID:** tools10-2. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An export without Patients had a wrong map. `--take-source` of its `withheld` lines made the move, with exit code 0.
- **Cause:** Only a run with the map knew the incoming person, so the chart was undisputed in a resolution.
- **Fix:** `Ledger.IncomingPersons` keeps that person until the next run with a map or resources.
- **Test:** `TestTakeSourceMakesNoDisputedMoveOfAnIncrementalExport` in internal/admin/fhirimport. The mutation is in internal/harness/mutation/import_recorded_person.go.
- **Cost:** If the two are one person, the Patient must be imported and confirmed.
- **Failed attempts:** None.
