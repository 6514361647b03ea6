# An unmerged Patient admitted a wrong map

- **ID:** bulk17-1. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A wrong map moved B to a chart whose Patient was no Bundle, and a client then stored A there. An export that deleted B's Patient put B's allergy into that chart, with exit code 0.
- **Cause:** The fix of import14-1 let an unmerged version end the comparison with the former person. The merge then discarded that version, and compared nobody.
- **Fix:** That fix is undone.
- **Test:** `TestUnmergedPatientAdmitsNoWrongMap` in internal/admin/fhirimport; mutation `unmerged-patient-ends-the-comparison`.
- **Cost:** import14-1 is open again. It only withholds too much.
- **Failed attempts:** None.
