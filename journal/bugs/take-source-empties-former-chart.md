# `--take-source` of a disputed move left an allergy in no chart

- **ID:** tools10-1. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An export with only a Patient had a wrong map. `--take-source` removed that person's allergy, which no other chart received.
- **Cause:** A disputed target blocked only the resolution of `withheld`, and a resource that the export lacks is `wrong-patient`.
- **Fix:** A remapped statement keeps its disputed target charts, and `--take-source` has no effect while one is disputed.
- **Test:** `TestTakeSourceMakesNoDisputedMoveOfAnIncrementalExport` in internal/admin/fhirimport. The mutation is in internal/harness/mutation/import_recorded_person.go.
- **Cost:** The line stays open until the dispute ends, or `--keep-stored` closes it.
- **Failed attempts:** None.
