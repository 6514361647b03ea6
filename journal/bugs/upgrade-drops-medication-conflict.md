# The upgrade discarded a list's open Medication conflict

- **ID:** import2-10. **Promises:** I11, U1. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** Its `--take-source` exited with 0 and had no effect.
- **Cause:** The fix of import-4 cleared the unordered versions that release 0.3.0 kept in each list.
- **Fix:** They stay until they are resolved, or the list gets that version.
- **Test:** `TestListKeepsAMedicationConflictOfAnEarlierRelease` in internal/admin/fhirimport; mutation `refresh-drops-open-versions`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
