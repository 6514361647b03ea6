# A conditional write replaces an import that release 0.1.0 abandoned, without a conflict

- **ID:** KB16 (first part). **Promises:** C1. **Status:** open.
- **Found by:** an earlier model-run review.
- **Symptom:** The import becomes readable between the first step of a creation and its end. The creation still succeeds.
- **Cause:** Absence and all imports of that release share one successor.
- **Fix:** None yet.
- **Test:** `TestCreationConflictsWithALateImportOfTheFirstRelease` in internal/harness/simulation is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** A slot for each import would let such an import replace a clinician's edit at any later time (mutation `slot-per-import`).
